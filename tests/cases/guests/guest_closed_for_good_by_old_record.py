"""A long-lived guest decides that a healthy job has ended, and all its calls are `Closed` from
then on.
"""

import sys

import holdfast
from job import run


def scenario(job):
    size = 5
    ranks = job.launch(size, lambda rank: {"log": "off"})
    guest = holdfast.attach(job.dir, retry_for=30)
    guest.put("k", b"v")
    for round in range(2):
        if (
            round == 1 and "--control" in sys.argv
        ):  # The same restarts, but no guest lives through both rounds.
            guest.close()
            guest = holdfast.attach(job.dir, retry_for=30)
        for rank in range(size):
            ranks[rank].kill()
            ranks[rank] = job.spawn(rank, size, f"n{rank}", log="off")
            assert ranks[rank].answer() == "open"
            job.until_safe(size)
            try:
                assert guest.get("k").value == b"v"
            except holdfast.Closed:
                assert ranks[0]("get", "k")[0] == b"v"
                try:
                    guest.get("k")
                    again = "works"
                except holdfast.Closed:
                    again = "is Closed too"
                return f"after restart {round * size + rank + 1} the job is safe, but the guest's get is Closed; the next {again}"
    guest.close()


run(scenario)
