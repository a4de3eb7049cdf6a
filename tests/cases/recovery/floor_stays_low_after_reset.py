"""After `recover --reset-lost`, a job that is SAFE again goes on acknowledging writes on two
nodes.
"""

import json
import sys
import time

from job import run

CONTROL = "--control" in sys.argv  # --reset-lost is run before the restarts, not after them.
SIZE = 9


def show(job, lines=12):
    print("   | " + "\n   | ".join(job.tool("status")[1].splitlines()[:lines]))


def places(job, key):
    return {
        h["rank"]: h["node"] for h in json.loads(job.tool("locate", key, "--json")[1])["holders"]
    }


def scenario(job):
    ranks = job.launch(SIZE, lambda r: {"log": "off"})
    lost = job.holders("k0")
    others = [r for r in range(SIZE) if r not in lost]
    dead = lost + others[1:]
    for r in dead:
        ranks[r].pause()
    for r in dead:
        ranks[r].kill()
    time.sleep(1)
    recover = ["recover", "--dead", *(f"n{r}" for r in dead), "--accept-old-values"]
    print(job.tool(*recover, *(["--reset-lost"] if CONTROL else []))[1])
    # Four ranks go to one spare, and then four start again in place: 6 nodes in all.
    for group in (lost, others[1:]):
        for r in group:
            ranks[r] = job.spawn(r, SIZE, "spare" if r in lost else f"n{r}", log="off")
        for r in group:
            assert (got := ranks[r].answer()) == "open", got
    time.sleep(4)
    if not CONTROL:
        print(job.tool("recover", "--reset-lost")[1])
    job.until_safe(SIZE)
    time.sleep(3)
    job.until_safe(SIZE)
    show(job)

    key = "key1"
    holders = places(job, key)
    order = list(holders)
    client = ranks[next(r for r in range(SIZE) if r not in holders)]
    print(f"{key} is on {holders}")
    for r in order[2:]:
        ranks[r].pause()
    time.sleep(2)
    version = client("put", key, b"acknowledged")
    print(
        f"with ranks {order[2:]} paused, the put gives {version}, and the key is on {places(job, key)}"
    )
    assert isinstance(version, int)
    for r in order[:2]:
        ranks[r].kill()
    for r in order[2:]:
        ranks[r].resume()
    end = time.time() + 15
    while (got := client("get", key)) == "Unavailable" and time.time() < end:
        pass
    print(f"after ranks {order[:2]} crash and the others wake, a get gives {got}")
    show(job)
    if got != (b"acknowledged", version):
        return f"a put that was acknowledged in a job that was SAFE reads {got} after two crashes"


run(scenario)
