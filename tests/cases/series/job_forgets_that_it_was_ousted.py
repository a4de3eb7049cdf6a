"""A job that has seen its series taken over takes it back, once the directory is moved.

With --control that job is killed.
"""

from job import run
from ousted import scenario

run(lambda job: scenario(job, seconds_awake=6))
