"""A rank's forked child hangs when it exits, if both are process 1 of their PID namespaces.

The rank is its container's first process, and runs a step in a sandbox: unshare(CLONE_NEWPID) and
fork. The child makes no call, and ends with exit(0). It never goes, so the rank waits for ever.

Promise: holdfast.h and the manual (a forked child has no part in its parent's store).
With --control the child stays in the rank's namespace, and so has another number.
Needs: root and unshare.
"""

# Needs: root.

from job import CONTROL, opened, run

PATIENCE = 45

FORK = """
import ctypes
libc = ctypes.CDLL(None)
assert os.getpid() == 1
assert not sandbox or libc.unshare(0x20000000) == 0  # CLONE_NEWPID
if (child := os.fork()) == 0:
    libc.exit(0)
end = time.monotonic() + patience
while (ended := os.waitpid(child, os.WNOHANG))[0] == 0 and time.monotonic() < end:
    time.sleep(0.05)
os.waitstatus_to_exitcode(ended[1]) if ended[0] else "still there"
"""


def scenario(job):
    container = ["unshare", "--pid", "--kill-child"]
    ranks = opened([job.spawn(r, 3, prefix=container, log="off") for r in range(3)])
    got = ranks[0](FORK, sandbox=not CONTROL, patience=PATIENCE)
    assert got == "still there" or isinstance(got, int), got
    return got != 0 and f"{PATIENCE} s after its exit(0), the child's state was: {got}"


run(scenario)
