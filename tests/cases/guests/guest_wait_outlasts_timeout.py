"""A guest's wait outlasts its timeout by up to 1.9 s if its gateway falls silent. A rank's does not.

--control pauses nobody.
"""

import time

from job import CONTROL, run

LONGEST = 3 + 0.3  # The margin is for the process to wake.
WAIT = """
began = time.monotonic()
try: how = store.wait("absent", 0, 3)
except holdfast.Error as error: how = type(error).__name__
how, time.monotonic() - began
"""


def scenario(job):
    ranks = job.launch(3)
    guest = job.guest(retry_for=None)
    for each in guest, ranks[0]:
        each.start(WAIT)
    time.sleep(1)
    for rank in [] if CONTROL else ranks[1:]:
        rank.pause()
    print("a rank:", ranks[0].answer())
    how, took = guest.answer()
    print("the guest:", (how, took))
    if took > LONGEST:
        return f"a guest's wait with a timeout of 3 s ended {how} after {took:.2f} s"
    # The guest's gateway was rank 0, or no rank was paused.
    for rank in ranks:
        rank.resume()
    guest.start(WAIT)
    time.sleep(1)
    for rank in [] if CONTROL else ranks:
        rank.pause()
    how, took = guest.answer()
    if took > LONGEST:
        return f"a guest's wait with a timeout of 3 s ended {how} after {took:.2f} s"


run(scenario)
