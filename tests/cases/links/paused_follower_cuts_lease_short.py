"""With leased reads, a follower that pauses for 0.2 s in mid-turn lets the old primary serve
stale values.
"""

# Needs: root.

import os
import shutil
import socket
import subprocess
import sys
import time
from pathlib import Path

from job import CONTROL, run

SIZE, PAUSE, TRIES = 6, 0.2, 9
if not os.environ.get("IN_OWN_NETWORK"):
    if subprocess.run(["unshare", "-n", "true"]).returncode or not shutil.which("strace"):
        sys.exit(2)
    os.execvpe(
        "unshare",
        ["unshare", "-n", sys.executable, "-B", *sys.argv],
        {**os.environ, "IN_OWN_NETWORK": "1"},
    )

# On the primary: a get late in the follower's pause earns a lease.
FIRST = 'began = time.monotonic(); time.sleep(delay); store.get("key"); time.monotonic() - began'
READ = """
result, end = [], time.monotonic() + 0.4
while (began := time.monotonic()) < end:
    try: result.append((began, store.get("key").value))
    except holdfast.Error: break
    time.sleep(0.002)
result
"""
WRITE = 'store.put("key", b"new"); time.monotonic()'


def nft(command):
    subprocess.run(["nft", command], check=True)


def attempt(job, number):
    def address(rank):
        return f"127.0.0.{rank + 10}"

    ranks = job.launch(SIZE, lambda r: {"address": address(r), "reads": "leased", "log": "off"})
    holders = job.holders("key")
    primary, follower = ranks[holders[0]], ranks[holders[1]]
    # A round reaches the follower from the primary, or along a chain from another holder. Each is tried.
    sender = holders[(2, 3, 0)[number % 3]]
    writer = next(rank for r, rank in enumerate(ranks) if r not in holders)
    other = next(
        key for key in (f"other{i}" for i in range(200)) if job.holders(key)[0] == holders[1]
    )
    assert writer('store.put("key", b"old") > 0') is True
    for rank in ranks:
        rank("store.get(other)", other=other)
    time.sleep(1.5)
    # strace only chooses where the one pause falls: before the follower's next recv from the sender, or its next epoll_wait.
    ends = [socket.inet_aton(address(r))[::-1].hex().upper() for r in (holders[1], sender)]
    links = [
        f"-Psocket:[{row[9]}]"
        for row in map(str.split, Path("/proc/net/tcp").read_text().splitlines())
        if [row[1][:8], row[2][:8]] == ends
    ]
    call = "epoll_wait" if CONTROL else "recvfrom"
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-o",
            "/dev/null",
            "-p",
            str(follower.process.pid),
            "-e",
            f"trace={call}",
            *([] if CONTROL else links),
            "-e",
            f"inject={call}:delay_enter={int(PAUSE * 1e6)}:when=1",
        ],
        stderr=subprocess.PIPE,
    )
    try:
        assert b"attached" in tracer.stderr.readline()
        ranks[sender](
            "threading.Thread(target=store.get, args=(other,)).start()"
        )  # Any message begins a turn.
        primary.start(FIRST, delay=PAUSE - 0.04)
        time.sleep(PAUSE - 0.035)
        own = address(holders[0])
        nft(
            f"table ip cut {{ chain c {{ type filter hook input priority 0; tcp flags & rst != 0 accept; ip saddr {own} drop; }}; }}"
        )
        held = primary.answer()
        if not isinstance(held, float):
            return print("no lease was earned")
        nft(f"add rule ip cut c ip daddr {own} meta l4proto tcp reject with tcp reset")
        writer.start(WRITE)
        primary.start(READ)
        acknowledged, reads = writer.answer(), primary.answer()
    finally:
        tracer.terminate()
        tracer.wait()
        nft("flush ruleset")
    if not isinstance(acknowledged, float):
        return print("the put failed:", acknowledged.splitlines()[-1])
    stale = [
        began - acknowledged for began, value in reads if began > acknowledged and value == b"old"
    ]
    last = f"{1000 * (reads[-1][0] - acknowledged):+.0f} ms" if reads else "never"
    print(
        f"lease earned after {1000 * held:.0f} ms; {len(reads)} gets on the old primary, the last {last} from the acknowledgement; {len(stale)} stale"
    )
    if stale:
        return f"{len(stale)} gets returned the old value, though they began up to {1000 * max(stale):.0f} ms after the put was acknowledged"


def scenario(job):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for number in range(TRIES):
        job.dir = f"{job.root}/job{number}"
        if fault := attempt(job, number):
            return fault
        for rank in job.all:
            rank.kill()


run(scenario)
