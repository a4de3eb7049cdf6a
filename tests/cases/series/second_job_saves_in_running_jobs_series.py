"""A second job is let into the series of one that runs, so the next run may resume from its data."""

# The first job has yet to save; or has no HOLDFAST_DIR, as under MPI; or starts at the same moment.
# Once it is killed, the series must be free. The control gives the second job a series of its own.

import os

from saving import CONTROL, main, until

JOB = """
import holdfast, os, time
class Alone:  # A communicator of one process.
    def Get_rank(self): return 0
    def Get_size(self): return 1
    def Allgather(self, mine, every): memoryview(every).cast("B")[:] = bytes(mine)
store = holdfast.open(comm=None if os.environ["HOLDFAST_DIR"] else Alone())
print("OPEN")
time.sleep(100)
"""
FORMS = ("unsaved", "no-directory", "at-once")


def scenario(place):
    def start(form, name, series="saved"):
        has_dir = (form, name) != ("no-directory", "first")
        settings = {
            "dir": f"{place.root}/{form}-{name}" if has_dir else "",
            "snapshot_dir": f"{place.root}/{form}-{series}",
            **({} if has_dir else {"snapshot_every": 0.2}),
        }
        return place.rank(0, 1, place.python(JOB), **settings)

    def opens(job):
        until(lambda: "OPEN" in job.output() or job.poll(), "an open", 30)
        assert not job.poll() or "still runs and saves in" in job.output(), job.output()
        return not job.poll()

    firsts = [start(form, "first") for form in FORMS[:2]]
    assert all(map(opens, firsts))
    until(lambda: "saved 0 keys" in firsts[1].output(), "a save")
    firsts.append(start("at-once", "first"))
    seconds = [start(form, "second", "own" if CONTROL else "saved") for form in FORMS[::-1]][::-1]
    counts = {form: opens(a) + opens(b) for form, a, b in zip(FORMS, firsts, seconds, strict=True)}
    if counts != dict.fromkeys(FORMS, 2 if CONTROL else 1):
        return f"stores that have opened: {counts}"
    place.kill_all()
    if not all(map(opens, [start(form, "third") for form in FORMS])):
        return "a killed store keeps its series"
    left = [os.listdir(f"{place.root}/{form}-saved") for form in FORMS]
    return any(sum("tenant" in name for name in names) > 1 for names in left) and f"{left} are left"


main(scenario)
