"""In a job whose calls are slow, a snapshot holds writes for longer than 200 ms."""

# Needs: root.
# Expected to fail in some runs: bug 79.

import subprocess
import sys
import threading
import time

import holdfast
from saving import CONTROL, HOLDFAST, main

if "--inside" not in sys.argv:
    inside = ["unshare", "--net", sys.executable, "-B", *sys.argv, "--inside"]
    sys.exit(subprocess.run(inside).returncode)


# Keeps 160 KB in the link's queue for a minute, which delays every packet by about 60 ms.
QUEUE = """
import socket, time
loop = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
loop.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
loop.bind(("127.0.0.1", 0))
for _ in range(20):
    loop.sendto(bytes(8000), loop.getsockname())
for _ in range(20_000):
    loop.sendto(loop.recv(8000), loop.getsockname())
"""


def scenario(place):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    place.ranks(4, [HOLDFAST, "serve"])
    guest = holdfast.attach(place.dir, timeout=60, retry_for=30)
    if not CONTROL:
        shape = ["tbf", "rate", "20mbit", "burst", "128k", "limit", "4m"]
        subprocess.run(["tc", "qdisc", "add", "dev", "lo", "root", *shape], check=True)
        place.start(place.python(QUEUE))
    stop, waits = threading.Event(), []

    def write(key):
        while not stop.is_set():
            began = time.monotonic()
            guest.put(key, b"")
            waits.append(time.monotonic() - began)

    writers = [threading.Thread(target=write, args=(f"key/{n}",)) for n in range(16)]
    for writer in writers:
        writer.start()
    time.sleep(3)
    waits.clear()
    time.sleep(3)
    calm = max(waits)
    print(place.tool("snapshot", place.root + "/copy")[1])
    stop.set()
    for writer in writers:
        writer.join()
    print(f"the slowest put took {calm:.2f} s before, and {max(waits):.2f} s during the snapshot")
    if max(waits) > calm + 0.3:
        return "a write was held for well over 200 ms"


main(scenario)
