"""A guest of a killed job never gets `Closed` while another program listens on one rank's old port.

All ranks run on the guest's machine and are killed. Another job, with its own directory and the
same HOLDFAST_PORTS, then starts there. A monitor that repeats after `Unavailable` never ends.
With --plain the program is a small TCP server that answers with an error line, and not Holdfast.

Promise: the manual (a guest's calls end `Closed` if all ranks of a job on its machine were killed).
With --control the other program listens on a port that the job never had.
Needs: root, for a network namespace in which the ports are the script's own.
"""

# Needs: root.

import socket
import sys
import threading
import time

from job import CONTROL, run
from network import Host

PATIENCE = 40


def serve_errors(port):
    listener = socket.create_server(("127.0.0.1", port))

    def serve():
        while True:
            with listener.accept()[0] as caller:
                caller.send(b"400 bad request\r\n")

    threading.Thread(target=serve, daemon=True).start()


def scenario(job):
    Host().enter()
    ranks = job.ranks(3, ports="9000-9002")
    guest = job.guest(retry_for=0)
    assert guest("store.put('step', b'1')") > 0

    guest.pause()  # Whether it looks before the port is taken again is otherwise a matter of luck.
    for rank in ranks:
        rank.kill()
    port = 9100 if CONTROL else 9000
    if "--plain" in sys.argv:
        serve_errors(port)
    else:
        job.ranks(1, dir=job.root + "/other", ports=f"{port}-{port}")
    guest.resume()

    began = time.time()
    while (got := guest("store.get('step')")) == "Unavailable" and time.time() < began + PATIENCE:
        pass
    print(f"after {time.time() - began:.1f} s the guest got {got}")
    return got != "Closed" and f"{PATIENCE} s after the job was killed, its guest still got {got}"


run(scenario)
