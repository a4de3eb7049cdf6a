"""A stranger who has the rendezvous port before rank 0 does is admitted to the start.

It takes a waiting rank's hello, gives the port up, and passes the handshake on once rank 0 listens
there. So the rank has dialed the very address at which rank 0 is reached. The stranger knows that it
is admitted when the rank accepts rank 0's answer, and sends its proof.
With --control the stranger changes a byte of the hello.
"""

# Needs: root.

import contextlib
import socket

from job import CONTROL, opened, run
from network import Host
from place import until

ADDRESS = "127.0.0.1", 9000


def connect():
    with contextlib.suppress(OSError):
        return socket.create_connection(ADDRESS, timeout=5)


def scenario(job):
    Host().enter()
    settings = {"rendezvous": "127.0.0.1:9000", "secret": "sixteen characters", "waits": True}
    ranks = [job.spawn(r, 2, dir=f"{job.root}/{r}", log="off", **settings) for r in range(2)]
    assert [rank("'ready'") for rank in ranks] == ["ready"] * 2
    with socket.create_server(ADDRESS) as listener:
        ranks[1].start("open")
        caller = listener.accept()[0]
    caller.settimeout(5)
    hello = bytearray(caller.recv(4096))
    hello[-1] ^= CONTROL
    ranks[0].start("open")
    root = until(connect, "rank 0's port")
    proof = b""
    with caller, root, contextlib.suppress(OSError):
        root.sendall(hello)
        caller.sendall(root.recv(4096))
        while not any(proof) and (proof := caller.recv(32, socket.MSG_WAITALL)):
            pass  # Zeros only keep the dial alive.
    opened(ranks)
    return any(proof) and "a rank proved the secret to rank 0 on a stranger's connection"


run(scenario)
