"""A rank that restarts on another machine with its predecessor's IP address is let in at once,
though that process is only cut off and holds a range's last copy. It gives up its copies when its
cable is mended, and acknowledged keys are `Lost`. Addresses move so with a container or a virtual
machine.

Promise: docs/recovery.md ("`open` waits if the old process may still hold the last copy of some
keys", docs/recovery.md), docs/guarantees.md (all returns if ranks were only cut off) and the
manual. No process with data dies.

All holders of one key are cut off, and each rank is started again on a spare. The key is `Lost`
from then on. The spares are switched off, so that no address is used twice, and the old machines
return. It passes if the key is then read. In the control the spares have addresses of their own. It
needs root.
"""

# Needs: root.

import time

from job import CONTROL, opened, run
from machines import Machines

SIZE = 12


def scenario(job):
    machines = Machines(job)
    ranks = opened([machines.spawn(r, SIZE, f"n{r}", log="off") for r in range(SIZE)])
    job.until_safe(SIZE)
    holders = job.holders("key")
    reader = ranks[min(set(range(SIZE)) - set(holders))]
    assert isinstance(reader("put", "key", b"acknowledged"), int)
    for rank in holders:
        machines.cut(f"n{rank}")
    time.sleep(5)
    print(f"ranks {holders} are cut off, and a get gives", reader("get", "key"))

    spares = {}
    for rank in holders:
        name = f"s{rank}"
        machines.add(name, None if CONTROL else f"n{rank}")
        spares[rank] = machines.spawn(rank, SIZE, name, log="off", timeout=8)
    answers = {rank: spare.answer() for rank, spare in spares.items()}
    for rank, answer in answers.items():
        print(f"the restart of rank {rank}: {answer[:170]}")
    time.sleep(2)
    print("a get gives", reader("get", "key"))

    for rank in holders:
        assert ranks[rank].process.poll() is None
        machines.power_off(f"s{rank}")
        machines.mend(f"n{rank}")
    end = time.time() + 40
    while not isinstance(got := reader("get", "key"), tuple) and time.time() < end:
        time.sleep(1)
    print("the old processes are back, and answer", [ranks[r]("get", "key") for r in holders])
    print("a get gives", got)
    is_kept = isinstance(got, tuple) and got[0] == b"acknowledged"
    return not is_kept and f"an acknowledged key is {got}, though its holders were only cut off"


run(scenario)
