"""A job that has lost its series takes it from a healthy later job, once that is moved to an archive.

Promise: docs/snapshots.md: "The first can then never save there". In the control the first job has
been killed.
"""

from job import run
from ousted import scenario

run(scenario)
