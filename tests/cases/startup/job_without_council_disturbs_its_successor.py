"""A job that lost its directory and its council reports a false success, or disturbs its successor.

Guests must be refused or get true answers from the second job.
In the control all ranks of the first job are killed.
"""

# Needs: root.

import signal
import time

import rivals
from place import CONTROL, until
from two_hosts import run

SIZE = 5


def scenario(hosts):
    hosts.dir += "/job"
    saved = hosts.root + "/saved"
    first = [hosts.serve(0, rank, SIZE, snapshot_dir=saved) for rank in range(SIZE)]
    until(lambda: hosts.tool(0, "put", "key", "first")[0] == 0, "a put")
    (second,) = rivals.replace(hosts, first)
    survivors = [] if CONTROL else first[:2]
    for rank in first[len(survivors) :]:
        rank.kill()
        rank.wait()
    for rank in survivors:
        rank.send_signal(signal.SIGCONT)
    for _ in range(5):
        time.sleep(rivals.TIME_TO_NOTICE)
        for host in (0, 1):
            code, said = hosts.tool(host, "get", "key")
            if (code, said) != (0, "second") and (CONTROL or not rivals.folders_in(said)):
                return f"a guest on host {host} gets {code}: {said}"
    for rank in survivors:
        rank.terminate()
    for rank in survivors:
        if rank.wait(120) == 0 and hosts.tool(0, "get", "key", "--snapshot", saved) != (0, "first"):
            return "a rank of the first job exits with 0, and its write is not saved"
    if (got := hosts.tool(0, "get", "key")) != (0, "second"):
        return f"once the first job has ended, a guest gets {got}"
    stop = hosts.tool(1, "serve", "--stop")
    return (stop[0] != 0 or second.wait(30) != 0) and f"the second job cannot close: {stop}"


run(scenario)
