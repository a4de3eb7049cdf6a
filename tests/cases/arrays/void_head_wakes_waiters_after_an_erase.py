"""A wait says that a large array is there, and get_array then finds none, if its writer was down
just before its commit on an absent key, and the key was written and erased meanwhile.

With --control nobody writes the key meanwhile.
"""

from job import CONTROL, run
from late_commit import absent_after_wait

MEANWHILE = "None" if CONTROL else "store.put_array(key, numpy.zeros(3)); del store[key]"

run(lambda job: absent_after_wait(job, 5, MEANWHILE))
