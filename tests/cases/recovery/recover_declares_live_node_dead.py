"""`recover --dead` declares a node dead that runs and can be reached, and `--reset-lost` empties
its keys.
"""

# Needs: root.

import os
import subprocess
import sys
import time

import holdfast
from job import BUILD, run
from machines import Machines

CONTROL = (
    "--control" in sys.argv
)  # The live node is left out of --dead, as a refusal would have advised.
SIZE, ALIVE = 720, 80


def scenario(job):
    machines = Machines(job)
    for name in ("off", "on"):
        machines.add(name)

    def stays(r):
        return r // 8 == ALIVE or r // 72 == 9

    env = {k: v for k, v in os.environ.items() if not k.startswith("HOLDFAST_")}
    servers = [
        subprocess.Popen(
            [*machines.inside("on" if stays(r) else "off"), BUILD + "/bin/holdfast", "serve"],
            env=env
            | dict(
                HOLDFAST_DIR=job.dir,
                HOLDFAST_LINKS="24",
                HOLDFAST_RANK=str(r),
                HOLDFAST_SIZE=str(SIZE),
                HOLDFAST_NODE=f"n{r // 8}",
                HOLDFAST_DOMAIN=f"c{r // 72}",
            ),
        )
        for r in range(SIZE)
    ]
    try:
        os.environ.update(HOLDFAST_DIR=job.dir, HOLDFAST_TIMEOUT="60", HOLDFAST_RETRY_FOR="20")
        guest = holdfast.attach()
        time.sleep(5)
        key = next(
            k
            for k in map(str, range(600))
            if [r // 8 for r in job.holders(k) if stays(r)] == [ALIVE]
        )
        assert isinstance(guest.put(key, b"v"), int)
        machines.cut("off")
        for r in range(SIZE):
            if not stays(r):
                servers[r].kill()
        time.sleep(8)
        assert all(servers[r].poll() is None for r in range(SIZE) if stays(r))
        for _ in range(5):
            code, text = job.tool(
                "recover",
                "--dead",
                "n[0-79]" if CONTROL else "c[0-8]",
                "--reset-lost",
                "--accept-old-values",
            )
            print(text[:400])
            if "still answer" in text:
                return None
            if code == 0:
                time.sleep(5)
                print("get of a key that only it held:", got := job.tool("get", key))
                return (
                    None
                    if got == (0, "v")
                    else f"n{ALIVE} was declared dead though it runs, and its key is gone"
                )
        raise AssertionError("recover never finished")
    finally:
        for server in servers:
            server.kill()
            server.wait()


run(scenario)
