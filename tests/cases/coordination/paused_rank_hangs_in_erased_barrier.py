"""A rank that is paused in a barrier never leaves it, if the others pass and erase that cycle's keys.

It had arrived, and is in the others' list. With --control they erase another cycle.
"""

from job import CONTROL, run, together
from place import until

BARRIER = "store.barrier('cycle/1/done')"
SECONDS = 15


def scenario(job):
    *others, paused = job.ranks(5)
    paused.start(BARRIER)
    assert not paused.done(2)
    paused.pause()
    until(lambda: others[0]("store.down_ranks()") == [4], "its suspension")
    assert not paused.done(3)
    assert (got := together(others, BARRIER)) == [[0, 1, 2, 3, 4]] * 4, got
    others[0].must(f"store.erase_prefix('cycle/{0 if CONTROL else 1}/').wait(); None")
    paused.resume()
    got = paused.answer(SECONDS)
    print("the woken rank's barrier gave:", got)
    return got == "no answer" and f"it has neither a list nor an error after {SECONDS} s"


run(scenario)
