"""With a rendezvous, rank 0 can never rejoin a live job whose other ranks have restarted, one at
a time, while it was down.
"""

# Needs: root.

import time

from lab import CONTROL, put, run, say


def read(store):
    return store.get("k").value


def scenario(job):
    def own(r):
        return {"dir": f"{job.root}/host{r}"}

    ranks = job.launch(
        6,
        wired=True,
        each=own,
        rendezvous="10.9.0.1:9000",
        secret="a-secret-for-this-test",
        timeout=15,
    )
    job.dir = own(1)["dir"]

    def await_safe():
        for _ in range(40):
            time.sleep(0.3)
            if job.status()["verdict"] == "safe":
                return
        raise AssertionError("not safe")

    ranks[1](put, "k", 1)
    time.sleep(1)
    ranks[0].kill()
    await_safe()
    for r in () if CONTROL else range(1, 6):
        ranks[r].kill()
        ranks[r] = job.spawn(r, **own(r))
        assert (got := ranks[r].answer()) == "open", got
        await_safe()
    assert ranks[1](read) == b"v"
    got = job.spawn(0, **own(0)).answer()
    say("rank 0:", got)
    assert ranks[1](read) == b"v"
    return got != "open" and "rank 0 cannot rejoin the live job"


if __name__ == "__main__":
    run(scenario)
