"""Another local user stops a rank for as long as it likes, with one message to its board's socket.

The message carries a TCP socket with unsent bytes and SO_LINGER, whose last `close` waits.

Promise: docs/guarantees.md (every call ends within 2 s) and docs/startup.md (only the job's user takes
part).
With --control the socket does not linger.
Needs: root. All runs in a network namespace of the script's own, so the only sockets that it can see or
reach are its own and those of its job.
"""

# Needs: root.

import subprocess
import sys
import time

from job import CONTROL, opened, run
from network import Host

VISITOR = f"""
import contextlib, os, socket, struct, time
import array  # send_fds needs it.
os.setgroups([]); os.setgid(54321); os.setuid(54321)
with open("/proc/self/net/unix") as lines:
    names = {{line.split()[-1] for line in lines if " @holdfast-board" in line}}
assert names
deaf = socket.create_server(("127.0.0.1", 0))
for name in [*names] * 3:  # The rank's close must be the last.
    clogged = socket.socket()
    clogged.connect(deaf.getsockname())
    clogged.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", {not CONTROL}, 10))
    clogged.send(bytes(16 << 20), socket.MSG_DONTWAIT)
    with socket.socket(socket.AF_UNIX) as link, clogged, contextlib.suppress(OSError):
        link.connect(name.replace("@", "\\0"))
        socket.send_fds(link, [bytes(32)], [clogged.fileno()])
time.sleep(0.1)
print("sent", flush=True)
time.sleep(10)
"""


def scenario(job):
    Host().enter()
    ranks = opened([job.spawn(r, 6, node=f"n{r // 2}") for r in range(6)])
    job.until_safe(6)
    job.all.append(
        visitor := subprocess.Popen([sys.executable, "-c", VISITOR], stdout=subprocess.PIPE)
    )
    assert visitor.stdout.readline()
    began = time.monotonic()
    answer = ranks[0]("put", "key", b"x")
    took = time.monotonic() - began
    print(f"a put gave {answer} after {took:.1f} s")
    return took > 5 and f"another user held a call up for {took:.0f} s"


run(scenario)
