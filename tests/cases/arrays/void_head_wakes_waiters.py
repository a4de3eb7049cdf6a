"""A wait says that a large array is there, and get_array then finds none, though nobody erased it,
if its writer was paused for 13 s just before its commit on an absent key.

With --control the pause is short.
"""

from job import CONTROL, run
from late_commit import absent_after_wait

run(lambda job: absent_after_wait(job, 0 if CONTROL else 13))
