"""Two documented ways to end `holdfast serve` leave it running."""

import os
import socket
import subprocess
import sys
import time

from job import BUILD, run

CONTROL = "--control" in sys.argv  # (1) A shared directory. (2) SIGTERM to all but two.


def scenario(job):
    env = {k: v for k, v in os.environ.items() if not k.startswith("HOLDFAST_")}
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        port = s.getsockname()[1]

    def start(each):
        return [
            subprocess.Popen(
                [BUILD + "/bin/holdfast", "serve"],
                env=env
                | each(r)
                | dict(
                    HOLDFAST_RANK=str(r),
                    HOLDFAST_SIZE="5",
                    HOLDFAST_NODE=f"n{r}",
                    HOLDFAST_ADDRESS="127.0.0.1",
                ),
            )
            for r in range(5)
        ]

    first = start(
        lambda r: (
            dict(HOLDFAST_DIR=f"{job.root}/n0")
            if CONTROL
            else dict(
                HOLDFAST_DIR=f"{job.root}/n{r}",
                HOLDFAST_RENDEZVOUS=f"127.0.0.1:{port}",
                HOLDFAST_SECRET="s" * 20,
            )
        )
    )
    second = start(lambda r: dict(HOLDFAST_DIR=job.dir))
    try:
        time.sleep(3)
        assert (
            job.tool("put", "k", "v", dir=f"{job.root}/n0")[0] == 0
            and job.tool("put", "k", "v")[0] == 0
        )
        assert job.tool("serve", "--stop", dir=f"{job.root}/n0")[0] == 0
        signalled = second[2 if CONTROL else 1 :]
        for server in signalled:
            server.terminate()
        time.sleep(15)
        left = [sum(s.poll() is None for s in servers) for servers in (first, signalled)]
        return (
            f"{left[0]} ranks run after --stop, and {left[1]} after their SIGTERM"
            if any(left)
            else None
        )
    finally:
        for server in first + second:
            server.kill()
            server.wait()


run(scenario)
