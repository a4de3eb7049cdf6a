"""While the job is paused, `close(0.1)` of a guest that has used checkpoints takes 1.9 s.

With --control the guest has only made a plain put.
"""

from job import CONTROL, run

USE = "saved = store.checkpoints('model', 2); saved.resume_alone(); saved.put(1, 0, [1])"
CLOSE = """
began = time.time()
try:
    store.close(0.1)
except holdfast.Timeout:
    pass
time.time() - began
"""


def scenario(job):
    ranks = job.ranks(3)
    guest = job.guest(retry_for=0)
    guest.must("store['key'] = b''" if CONTROL else USE)
    for rank in ranks:
        rank.pause()
    seconds = guest(CLOSE)
    return seconds > 1 and f"close(0.1) took {seconds:.1f} s"


run(scenario)
