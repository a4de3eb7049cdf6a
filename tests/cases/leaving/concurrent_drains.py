"""Drains that run at the same time each pass the check, and together end the job or strip its
copies.
"""

import os
import subprocess
import sys
import time

from job import BUILD, run

CONTROL = "--control" in sys.argv  # The same drains, one after another.
SIZE = 8


def scenario(job):
    env = {k: v for k, v in os.environ.items() if not k.startswith("HOLDFAST_")} | {
        "HOLDFAST_DIR": job.dir
    }
    tool = BUILD + "/bin/holdfast"
    servers = [
        subprocess.Popen(
            [tool, "serve"],
            env=env
            | {
                "HOLDFAST_RANK": str(r),
                "HOLDFAST_SIZE": str(SIZE),
                "HOLDFAST_NODE": f"n{r}",
                "HOLDFAST_DOMAIN": f"c{r % 2}",
                "HOLDFAST_ADDRESS": "127.0.0.1",
            },
        )
        for r in range(SIZE)
    ]
    drains = []
    try:
        for _ in range(50):
            if job.tool("put", "key", "value")[0] == 0:
                break
            time.sleep(0.2)
        time.sleep(1)
        assert job.tool("get", "key") == (0, "value")
        gate, opener = os.pipe()  # The commands start when it closes.
        for r in range(SIZE):
            drains.append(
                subprocess.Popen(
                    [
                        "sh",
                        "-c",
                        'read x; exec "$@"',
                        "sh",
                        tool,
                        "drain",
                        f"n{r}",
                        "--force",
                        "--timeout",
                        "10",
                    ],
                    env=env,
                    text=True,
                    stdin=subprocess.DEVNULL if CONTROL else gate,
                    stdout=subprocess.PIPE,
                    stderr=subprocess.STDOUT,
                )
            )
            if CONTROL:
                drains[-1].wait()
        time.sleep(0.3)
        os.close(opener)
        for d in drains:
            print(d.communicate()[0].strip(), "->", d.returncode)
        time.sleep(1)
        left = sum(s.poll() is None for s in servers)
        print("servers left:", left, " get:", job.tool("get", "key"))
        return f"{left} nodes are left of a job with 4 copies" if left < 4 else None
    finally:
        for p in servers + drains:
            p.kill()
            p.wait()


run(scenario)
