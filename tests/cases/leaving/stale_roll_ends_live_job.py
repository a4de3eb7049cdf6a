"""A rank that wakes from a short pause ends a live job, and all its data is lost."""

import sys
import time

from job import run

CONTROL = "--control" in sys.argv  # Rank 4 is not paused.
SIZE = 5


def scenario(job):
    ranks = job.launch(SIZE)
    for i in range(50):
        assert isinstance(ranks[0]("put", f"k{i}", b"v"), int)
    done = ranks[-1]
    done.start("close")
    time.sleep(1.5)
    if not CONTROL:
        done.pause()
    time.sleep(1)
    for r in range(SIZE - 1):
        ranks[r].kill()
        ranks[r] = job.spawn(r, SIZE, f"n{r}")
        assert (got := ranks[r].answer()) == "open", got
        for _ in range(100):
            s = job.status()
            if (
                s["verdict"] in ("safe", "degraded")
                and s["ranges"]["fewest_copies"] >= 3
                and s["repair"]["copies_under_way"] == 0
            ):
                break
        time.sleep(0.5)
    assert all(ranks[0]("get", f"k{i}")[0] == b"v" for i in range(50))
    done.resume()
    time.sleep(4)
    got = [ranks[r]("get", "k1") for r in range(SIZE - 1)]
    print("gets:", got, "\nstatus:", job.tool("status")[1].splitlines()[0])
    return "the job has ended, though ranks 0 to 3 never called close" if "Closed" in got else None


run(scenario)
