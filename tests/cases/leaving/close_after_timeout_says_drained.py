"""In a job that saves itself, the close that follows a timed-out one ends Closed, and says that the rank
"was drained or replaced". It was neither. In release 0.6.0 that close succeeds.

Promise: holdfast.h, "After a timeout or an interruption the rank begins to leave, and another close
waits for that"; docs/snapshots.md has Closed only for a drained or replaced rank.
With --control the job saves no snapshots.
"""

from job import CONTROL, run

CLOSE = """
try: store.close(50); said = "OK"
except holdfast.Error as error: said = str(error)
said
"""


def scenario(job):
    ranks = job.ranks(6, **({} if CONTROL else {"snapshot_dir": job.root + "/saved"}))
    assert ranks[5]("store.close(0.3)") == "Timeout"
    said = ranks[5](CLOSE)
    print("the second close:", said)
    return "was drained or replaced" in said and "nobody has drained or replaced it"


run(scenario)
