"""A guest's wait of over 2 s ends 0.3 s after its timeout if its gateway is silent."""

# The control pauses nobody.

import time

from job import CONTROL, run


def scenario(job):
    (rank,) = job.launch(1)
    guest = job.guest(retry_for=None)
    guest.start("""
began = time.monotonic()
try: how = store.wait("absent", 0, 2.5)
except holdfast.Unavailable: how = "Unavailable"
how, time.monotonic() - began
""")
    time.sleep(1)
    if not CONTROL:
        rank.pause()
    how, took = guest.answer()
    if how is not None or not 2.49 < took <= 2.7:
        return f"a guest's wait with a timeout of 2.5 s ended {how} after {took:.2f} s"


run(scenario)
