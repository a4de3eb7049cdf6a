"""A job that has lost its series saves its old state there, once that is moved to another file system.

In the control it has been killed.
"""

from job import run
from ousted import copy_and_remove, scenario

run(lambda job: scenario(job, move=copy_and_remove, saves_at_once=True))
