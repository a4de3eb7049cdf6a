"""`drain` throws restarted ranks off spares that it was never told to drain, again and again."""

import os
import subprocess
import sys
import time

import holdfast
from job import BUILD, run

CONTROL = "--control" in sys.argv  # The ranks are restarted only after the drain has returned.
SIZE = 12


def scenario(job):
    env = {k: v for k, v in os.environ.items() if not k.startswith("HOLDFAST_")} | {
        "HOLDFAST_DIR": job.dir
    }
    started = []

    def start(*words, **more):
        started.append(subprocess.Popen([BUILD + "/bin/holdfast", *words], env=env | more))
        return started[-1]

    def serve(rank, node):
        return start(
            "serve",
            HOLDFAST_RANK=str(rank),
            HOLDFAST_SIZE=str(SIZE),
            HOLDFAST_NODE=node,
            HOLDFAST_ADDRESS="127.0.0.1",
        )

    try:
        servers = [serve(r, f"n{r // 2}") for r in range(SIZE)]
        os.environ["HOLDFAST_DIR"] = job.dir
        guest = holdfast.attach()
        for i in range(200):
            guest.put(f"k{i}", os.urandom(1 << 20))
        drain = start("drain", "n1", "n2", "--force", "--timeout", "30")
        if CONTROL:
            drain.wait()
        exits, began = [], time.time()
        while time.time() < began + 10:
            for r in range(2, 6):
                if servers[r].poll() is None:
                    continue
                exits.append(r)
                servers[r] = serve(r, f"spare{r // 2}")
            time.sleep(0.005)
        return (
            f"ranks were made to leave a spare {len(exits) - 4} times" if len(exits) > 4 else None
        )
    finally:
        for process in started:
            process.kill()
            process.wait()


run(scenario)
