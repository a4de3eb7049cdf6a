"""In a full job, a rank that paused for 1 s is never listed again, though it still has every
key.
"""

import time

from job import CONTROL, run

FILL = """
value, stored, refused = os.urandom(100_000), 0, 0
while refused < 200 and stored < most:
    try: store.put(f"k{store.rank}/{stored + refused}", value); stored += 1
    except holdfast.Full: refused += 1
    except (holdfast.Unavailable, holdfast.Unknown): pass
"""


def scenario(job):
    ranks = job.launch(8, lambda r: {"memory": "32MiB", "log": "off"})
    for victim in range(8):  # Not every filling leaves the victim over its limit.
        assert ranks[0]('store.erase_prefix("k").wait(); time.sleep(0.5)') is None
        for rank in ranks:
            rank.start(FILL, most=45 if CONTROL else 10_000)
        assert [rank.answer() for rank in ranks] == [None] * 8
        assert job.status()["verdict"] == "safe"
        ranks[victim].pause()
        time.sleep(1)
        ranks[victim].resume()
        end = time.time() + 45
        while (status := job.status())["verdict"] != "safe" or status["ranks"]["up"] < 8:
            if time.time() > end:
                assert status["ranks"]["up"] == 8, status
                return (
                    f"45 s after rank {victim} paused for 1 s, all ranks are up, and: "
                    + job.tool("status")[1].splitlines()[0]
                )
            time.sleep(1)


run(scenario)
