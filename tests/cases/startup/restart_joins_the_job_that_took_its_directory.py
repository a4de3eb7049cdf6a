"""A restarted rank joins the job that took its own job's directory, or a third job starts there.

In the control the first job is killed during its pause, so the second has the directory to itself.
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
    first = [hosts.serve(0, rank, SIZE) for rank in range(SIZE)]
    until(lambda: hosts.tool(0, "put", "key", "first")[0] == 0, "a put")
    second = rivals.replace(hosts, first, SIZE)
    for rank in first:
        rank.send_signal(signal.SIGKILL if CONTROL else signal.SIGCONT)
    time.sleep(rivals.TIME_TO_NOTICE)
    first[-1].kill()
    second[-1].kill()
    restart = hosts.serve(0, SIZE - 1, SIZE, timeout=20)
    if CONTROL:
        until(lambda: f"{SIZE} of {SIZE}" in hosts.tool(0, "status")[1], "the rejoin")
        return None
    time.sleep(10)
    if restart.poll() is None:
        return "the restart was not refused"
    for rank in second:
        rank.kill()
    third = hosts.serve(1, 0, 1, timeout=20)
    time.sleep(10)
    return third.poll() is None and "a third job has started beside the first"


run(scenario)
