"""With a rendezvous, a rank of a new job joins an older job that has another secret and address."""

import socket
import sys
import time

from job import run

CONTROL = "--control" in sys.argv  # The old file on h3 is removed first.
SIZE = 5


def free_port():
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return s.getsockname()[1]


def scenario(job):
    def settings(host, port, secret):
        return dict(
            node=host,
            dir=f"{job.root}/{host}",
            rendezvous=f"127.0.0.1:{port}",
            secret=secret,
            timeout=10,
        )

    port = free_port()
    a = job.launch(SIZE, lambda r: settings(f"h{r}", port, "a" * 32))
    assert isinstance(a[0]("put", "result", b"of job A"), int)
    time.sleep(1)
    a[3].kill()
    time.sleep(2)
    if CONTROL:
        import shutil

        shutil.rmtree(f"{job.root}/h3")
    port = free_port()
    b = {3: job.spawn(3, SIZE, **settings("h3", port, "b" * 32))}
    time.sleep(1)  # Ranks may start in any order.
    for r in (0, 1, 2, 4):
        b[r] = job.spawn(r, SIZE, **settings(f"h{r + 5}", port, "b" * 32))
    assert (got := b[3].answer()) == "open", got
    seen = b[3]("get", "result")
    b[3]("put", "result", b"of job B")
    now = a[0]("get", "result")
    print("B's rank 3 read", seen, "\nA's rank 0 then reads", now, "\nB's rank 0:", b[0].answer())
    return "a rank of job B read and overwrote job A's data" if now[0] != b"of job A" else None


run(scenario)
