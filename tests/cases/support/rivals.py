"""A job is paused, its directory is removed, and a job on another host takes that."""

import re
import shutil
import signal
import subprocess
from collections.abc import Callable, Sequence

from place import until
from two_hosts import Hosts

TIME_TO_NOTICE = 2  # A job looks at its record once a second.

# A signal during its pause ends this rank as soon as it wakes, with 0 and without a `close`.
QUITTER = """
import os, signal, sys
sys.path.insert(0, sys.argv[2])
import holdfast
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
store = holdfast.open()
store.put("key", b"first")
with open(sys.argv[1] + ".draft", "w") as file: file.write(str(os.getpid()))
os.rename(sys.argv[1] + ".draft", sys.argv[1])
signal.sigwait([signal.SIGUSR1])
os._exit(0)
"""


def replace(
    hosts: Hosts,
    first: Sequence[subprocess.Popen[bytes]],
    size: int = 1,
    remove: Callable[[str], None] = shutil.rmtree,
) -> list[subprocess.Popen[bytes]]:
    """Leaves the `first` job paused, and gives the ranks of the second, in which `key` is "second"."""
    for rank in first:
        rank.send_signal(signal.SIGSTOP)
    remove(hosts.dir)
    second = [hosts.serve(1, rank, size) for rank in range(size)]
    until(lambda: hosts.tool(1, "put", "key", "second")[0] == 0, "a put in the second job")
    return second


def folders_in(refusal: str) -> list[str]:
    """The ways that an error names, the earlier job's first."""
    return re.findall(r'"([^"]*/holdfast\.rivals/\w+)"', refusal)
