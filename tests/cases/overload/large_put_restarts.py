"""A put of a large value starts from nothing at each try, so it never gets through."""

# Needs: root.

import time
from pathlib import Path

from lab import CONTROL, MiB, put, run, say


def sent_mib(node):
    line = next(
        line
        for line in Path("/proc/thread-self/net/dev").read_text().splitlines()
        if line.split(":")[0].strip() == f"port{node}"
    )
    return int(line.split(":")[1].split()[0]) / MiB


def repeat(store, key, seconds):
    end, endings = time.monotonic() + seconds, []
    while time.monotonic() < end and "ok" not in endings:
        endings.append(put(store, key, 8 * MiB)[0])
    return endings


def scenario(job):
    ranks = job.launch(8, wired=True, each=lambda r: {"retry_for": 30} if r == 7 else {})
    key = job.key_where("block", lambda holders: not {6, 7} & set(holders))
    faults = []
    job.shape(6, 100 if CONTROL else 20)
    endings = ranks[6](repeat, key, 20)
    say(
        f"repeated by the program: {len(endings)} tries, the last {endings[-1]}, {sent_mib(6):.0f} MiB sent"
    )
    if endings[-1] != "ok":
        faults.append(f"{len(endings)} tries sent {sent_mib(6):.0f} MiB and stored nothing")
    job.shape(6, None)
    job.shape(7, 20)
    ranks[7].start(put, key, 8 * MiB)
    while not ranks[7].done(2):
        if not CONTROL:
            job.lose(7, 100)
            ranks[7].done(5)
            job.lose(7, 0)
    how = ranks[7].answer()
    say(f"with retry_for: {how}, {sent_mib(7):.0f} MiB sent")
    if how[0] != "ok":
        faults.append(f"with retry_for it sent {sent_mib(7):.0f} MiB and ended {how[0]}")
    return "a put of 8 MiB: " + "; ".join(faults) if faults else None


if __name__ == "__main__":
    run(scenario)
