"""While `put_file` waits for the file system to open its file, the whole rank stands still.

Every rank saves its restart file, and the file system makes each `open` wait, as a busy metadata
server does. Here the case holds a lease on the files. A rank stops as soon as it opens a socket or a
file itself, as it does for `holdfast status`. A get from another thread then does not return.

Promise: holdfast.h (every plain call returns within 2 s), and the brief (no stall with no failure).

With --control each rank waits in an `open` of its own, and then calls `put_file`.
"""

import fcntl
import os
import signal
import time

from job import CONTROL, run, together
from place import until

STALL_SECONDS = 25
OPEN = """
saved = None
while saved is None:
    try:
        saved = store.checkpoints(name)
    except holdfast.Unavailable:
        pass
"""
SAVE = f"""
def save():
    if {CONTROL}:
        open(path).close()
    try:
        saved.put_file(1, 0, path)
    except holdfast.Error:
        pass
threading.Thread(target=save).start()
"""
GET = f"""
def longest_get():
    longest, end = 0, time.monotonic() + {STALL_SECONDS} - 3
    while (began := time.monotonic()) < end:
        try:
            store.get("key")
        except holdfast.Unavailable:
            pass
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.05)
    return round(longest, 1)
longest_get()
"""


def scenario(job):
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    ranks, guest = job.ranks(5, retry_for=0), job.guest(retry_for=0)
    files = []
    for number, rank in enumerate(ranks):
        path = f"{job.root}/restart-{number}"
        files.append(os.open(path, os.O_RDWR | os.O_CREAT))
        fcntl.fcntl(files[-1], fcntl.F_SETLEASE, fcntl.F_WRLCK)
        rank.must(OPEN, name=f"model-{number}", path=path)
    assert together(ranks, SAVE) == [None] * len(ranks)
    until(
        lambda: all(fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK for file in files),
        "every rank to wait in open",
    )
    for rank in ranks:
        rank.start(GET)
    job.tool("status")  # For its report, a rank opens files in /proc.
    end, answers = time.monotonic() + STALL_SECONDS, []
    while time.monotonic() < end:
        answers.append(guest("store.get('key')"))
        time.sleep(0.5)
    for file in files:
        os.close(file)
    longest = [rank.answer() for rank in ranks]
    print(f"the ranks' longest gets took {longest} s; the guest's gave {answers}")
    return max(longest) > 8 and f"a get took {max(longest)} s"


run(scenario)
