"""If rank 0 gives up during a restore, a second job takes the series of the healthy job, which loses its writes.

Rank 0 of six servers gets SIGTERM while they load a snapshot. The others finish the restore and serve.
Rank 0 has removed the job's claim, so a job in another HOLDFAST_DIR is let in, and the first can never save.

Promise: docs/snapshots.md: "A restore outlives failing ranks", and "While one store saves there,
another that would save there fails in `open`".
Control: rank 1 gets the signal.
"""

import os
import signal
import time

from saving import CONTROL, HOLDFAST, main, until

FILL = """
import holdfast
with holdfast.open(retry_for=60) as store:
    for n in range(100): store.put(f"{store.rank}/{n}", bytes(1 << 20))
"""
SECOND = "import holdfast; holdfast.open().close()"


def scenario(place):
    earlier = place.ranks(3, place.python(FILL), **place.saving(dir=place.root + "/earlier"))
    assert not any([rank.wait(60) for rank in earlier])
    servers = place.ranks(6, [HOLDFAST, "serve"], **place.saving())
    until(lambda: os.path.exists(place.dir + "/holdfast.job"), "the launch")
    time.sleep(0.1)
    servers[2].send_signal(signal.SIGSTOP)  # Stands in for a large snapshot.
    victim = servers[1 if CONTROL else 0]
    victim.terminate()
    time.sleep(0.2)
    servers[2].send_signal(signal.SIGCONT)
    victim.wait(60)
    print("the rank:", victim.output().splitlines()[-1:])
    until(lambda: place.tool("put", "result", "acknowledged")[0] == 0, "a put")

    second = place.ranks(3, place.python(SECOND), **place.saving(dir=place.root + "/second"))
    is_let_in = not any([rank.wait(60) for rank in second])
    code, said = place.tool("serve", "--stop")
    return is_let_in and f"the second job opened; stopping the first gave {code}: {said}"


main(scenario)
