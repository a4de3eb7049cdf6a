"""Under a memory cgroup, overwrites of one key get three of its four holders killed, so ONE
crash loses keys.
"""

# Needs: root.

import itertools
import os
import threading
import time
from pathlib import Path

from lab import CONTROL, MiB, get, put, run, say, timed

BUDGET, LIMIT = 768, 1072  # MiB
groups = []


def limit(rank):
    """A memory cgroup for one rank, below the one that this script is in, so that its limits still hold."""
    own = dict(
        line.strip().split(":", 2)[1:]
        for line in Path("/proc/self/cgroup").read_text().splitlines()
    )
    parent, knob = (
        ("/sys/fs/cgroup/memory" + own["memory"], "memory.limit_in_bytes")
        if "memory" in own
        else ("/sys/fs/cgroup" + own[""], "memory.max")
    )
    group = f"{parent}/{os.environ.get('CGROUP_PREFIX', 'holdfast-test')}-{rank.process.pid}"
    os.mkdir(group)
    groups.append(group)
    for name, value in ((knob, LIMIT * MiB), ("cgroup.procs", rank.process.pid)):
        with open(f"{group}/{name}", "w") as file:
            file.write(str(value))


def overwrite(store, key, seconds):
    value, end = bytes(16 * MiB), time.monotonic() + seconds

    def work():
        while time.monotonic() < end:
            timed(store.put, key, value)

    threads = [threading.Thread(target=work) for _ in range(2)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def fill(store, keys):
    return [put(store, key, 8 * MiB)[0] for key in keys]


def read(store, keys):
    return [get(store, key)[0] for key in keys]


def scenario(job):
    ranks = job.launch(32, wired=True, memory=f"{BUDGET}MiB", retry_for=10)
    for rank in ranks:
        limit(rank)
    holders = job.holders("state")
    keys = list(
        itertools.islice(
            (k for k in (f"block{i}" for i in range(3000)) if set(job.holders(k)) == set(holders)),
            70,
        )
    )
    assert set(ranks[0](fill, keys)) == {"ok"}
    job.shape(holders[-1], 1000)
    writers = [rank for r, rank in enumerate(ranks) if r not in holders][: 2 if CONTROL else None]
    for rank in writers:
        rank.start(overwrite, "state", 8)
    began, killed = time.monotonic(), {}
    while (now := time.monotonic() - began) < 9 and (
        len(killed) < 3 or now < max(4.5, max(killed.values()) + 1)
    ):
        killed.update(
            {
                r: round(now, 1)
                for r, rank in enumerate(ranks)
                if r not in killed and rank.process.poll() is not None
            }
        )
        time.sleep(0.02)
    ranks[holders[-1]].kill()
    say(
        f"holders {holders}; killed by the kernel, at second: {killed}; rank {holders[-1]} crashes at {now:.1f}"
    )
    time.sleep(2)
    # Across network namespaces a holder is known to be gone only on the user's word.
    say(
        job.tool(
            "recover", "--dead-ranks", ",".join(map(str, [*killed, holders[-1]]))
        ).splitlines()[-1]
    )
    for rank in writers:
        rank.answer(30)
    endings = writers[0](read, keys)
    assert isinstance(endings, list), endings
    say({how: endings.count(how) for how in set(endings)}, job.tool("status").splitlines()[0])
    if "Lost" in endings:
        return (
            f"{endings.count('Lost')} of {len(keys)} acknowledged blocks are Lost after one crash"
        )


if __name__ == "__main__":
    try:
        run(scenario)
    finally:
        for group in groups:
            os.rmdir(group)
