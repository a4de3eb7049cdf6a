"""While all ranks read blocks at full speed, a slightly weaker node's puts fail for over 30 s.

128 ranks with hops run on 16 nodes, which share two cores. A cgroup holds one node to four fifths
of an equal share, so it is not suspended. Three of its ranks put a block of 8 MiB now and then, and
repeat the put until it succeeds. The same puts from other nodes take 3 to 10 s at most.

Breaks docs/guarantees.md (every key is writable within 30 s) and docs/api.md (the oldest calls go
first).
--control leaves out the limit and paces the reads. --no-limit and --paced each do one of the two.
Needs root, g++, NumPy, and the cpu controller of cgroups.
"""

# Needs: root.
# Needs: quiet cores.
# Expected to fail in some runs: bug 2114.

import contextlib
import os
import sys
import time

from stressed import CONTROL, Keys, MiB, run, say, share_of

READS, WEAK_PUTS, OTHER_PUTS, PROBES = 1, 2, 3, 4
NODES, CORES, WEAK, PERIOD_US = 16, 2, 5, 10000
IS_LIMITED = not CONTROL and "--no-limit" not in sys.argv
IS_PACED = CONTROL or "--paced" in sys.argv


def write(path, text):
    with open(path, "w") as file:
        file.write(str(text))


@contextlib.contextmanager
def limited(job, ranks, cores):
    is_old = os.path.exists("/sys/fs/cgroup/cpu/cpu.cfs_quota_us")
    group = f"/sys/fs/cgroup{'/cpu' * is_old}/holdfast-case-{os.getpid()}"
    os.mkdir(group)
    try:
        if is_old:
            write(group + "/cpu.cfs_period_us", PERIOD_US)
            write(group + "/cpu.cfs_quota_us", round(cores * PERIOD_US))
        else:
            write(group + "/cpu.max", f"{round(cores * PERIOD_US)} {PERIOD_US}")
        for rank in ranks:
            write(group + "/cgroup.procs", job.procs[rank].process.pid)
        yield
    finally:
        job.kill_all()
        os.rmdir(group)


def scenario(job):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CORES])
    job.begin(NODES, 8, 4, links=48)
    weak = job.ranks_of([WEAK])
    others = job.living(weak)
    small, blocks = Keys(0, 50 * job.size, 64, 64), Keys(100000, 2 * job.size, MiB // 4, 8 * MiB)
    own = lambda rank: share_of(Keys(200000, 2 * job.size, 8 * MiB, 8 * MiB), rank, job.size)  # noqa: E731
    job.fill(small)
    job.fill(blocks, at_once=16)
    job.watch(others[::40])
    job.stream("ask", READS, job.living(), blocks, rate=0.1 if IS_PACED else 0, threads=2)
    job.stream("ask", PROBES, others, small, puts=0.5, rate=2)
    time.sleep(6)

    with limited(job, weak if IS_LIMITED else [], 0.8 * CORES / NODES):
        began = job.now()
        job.stream("ask", WEAK_PUTS, weak[:3], own, puts=1, rate=1, patience=31)
        job.stream("ask", OTHER_PUTS, others[::40], own, puts=1, rate=1, patience=31)
        say(f"the cores are {job.busy(5):.0%} busy")
        end = began + (150 if IS_LIMITED and not IS_PACED else 40)
        while job.now() < end and job.figures(WEAK_PUTS)["stall"] <= 30:
            time.sleep(0.5)
        job.check_answers()
        kinds = {"reads": READS, "its puts": WEAK_PUTS, "others' puts": OTHER_PUTS, "small": PROBES}
        for name, kind in kinds.items():
            say(f"{name}:", job.figures(kind, began))
        say("suspended:", job.seen_down())
        got, down = job.figures(list(kinds.values()), began), job.seen_down(but=weak)
        slowest = job.figures([OTHER_PUTS, PROBES], began)["slowest"]
    if got["stall"] > 30:
        return f"a repeated call had no success for {got['stall']} s"
    if slowest > 2:
        return f"a call took {slowest} s"
    if down:
        return f"healthy ranks were suspended: {down}"


if __name__ == "__main__":
    run(scenario)
