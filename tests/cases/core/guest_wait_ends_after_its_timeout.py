"""A guest's wait of over 2 s ends 0.3 s after its timeout if its gateway is silent."""

# Expected to fail: bug 785.
# The control pauses nobody.

import time

from job import CONTROL, run


def scenario(job):
    (rank,) = job.launch(1)
    guest = job.guest()
    guest.start("""
began = time.monotonic()
try: store.wait("absent", 0, 2.5)
except holdfast.Unavailable: pass
result = time.monotonic() - began
""")
    time.sleep(1)
    if not CONTROL:
        rank.pause()
    took = guest.answer()
    return took > 2.7 and f"a guest's wait with a timeout of 2.5 s took {took:.2f} s"


run(scenario)
