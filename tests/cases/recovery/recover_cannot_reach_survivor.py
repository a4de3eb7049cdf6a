"""After the loss of one chassis of a lopsided job, `recover` cannot reach the survivor: the data
is lost.
"""

import os
import subprocess
import sys
import time

from job import BUILD, run

CONTROL = "--control" in sys.argv  # The node in B has rank 0, and not the last rank.
SIZE = 65
LONE = 0 if CONTROL else SIZE - 1


def scenario(job):
    env = {k: v for k, v in os.environ.items() if not k.startswith("HOLDFAST_")}
    servers = [
        subprocess.Popen(
            [BUILD + "/bin/holdfast", "serve"],
            env=env
            | dict(
                HOLDFAST_DIR=job.dir,
                HOLDFAST_RANK=str(r),
                HOLDFAST_SIZE=str(SIZE),
                HOLDFAST_NODE=f"n{r}",
                HOLDFAST_DOMAIN="B" if r == LONE else "A",
                HOLDFAST_ADDRESS="127.0.0.1",
            ),
        )
        for r in range(SIZE)
    ]
    try:
        for _ in range(100):
            if job.tool("put", "key", "value")[0] == 0:
                break
            time.sleep(0.2)
        assert job.until_safe(SIZE)["survives"]["any_domain"]
        chassis = servers[:LONE] + servers[LONE + 1 :]
        for server in chassis:
            server.send_signal(19)  # SIGSTOP first, so that they all go at one instant.
        for server in chassis:
            server.kill()
        time.sleep(5)
        assert servers[LONE].poll() is None
        for _ in range(5):
            code, text = job.tool("recover", "--dead", "A")
            if code == 0:
                break
            time.sleep(5)
        print("recover:", text)
        time.sleep(2)
        print("get:", got := job.tool("get", "key"))
        return (
            None if got == (0, "value") else "the survivor runs, and its copies cannot be reached"
        )
    finally:
        for server in servers:
            server.kill()
            server.wait()


run(scenario)
