"""Every worker's first task crashes it at the same moment, and something false follows.

In ranks that takes the store, as any program does that kills them all. Then no call may succeed or
find a key absent, and `holdfast run` must fail. In guests, the same tasks must lose no key and no
result, and each task must be finished once.
Control: only one of the tasks is bad.
"""

import sys

from job import BUILD, CONTROL, run, together

SIZE = 8
BAD = [0] if CONTROL else list(range(SIZE))
CLAIM = f"ledger = store.ledger('cycle', {2 * SIZE}, lease=2); task = next(ledger)"
# The ranks meet in a folder, as the first crashes would fail a barrier for the last rank.
PROGRAM = f"""
import os, sys, time, holdfast
with holdfast.open() as store:
    store.put("key", b"acknowledged")
    ledger = store.ledger("cycle", {SIZE})
    task = next(ledger)
    os.makedirs(os.path.join(sys.argv[1], str(store.rank)))
    while len(os.listdir(sys.argv[1])) < {SIZE}:
        time.sleep(0.01)
    os.kill(os.getpid(), 9) if task.index in {BAD} else task.finish()
"""


def crash_together(workers):
    assert together(workers, CLAIM) == [None] * len(workers)
    tasks = together(workers, "task.index")
    bad = [tasks[place] for place in BAD]
    ends = together(workers, f"os.kill(os.getpid(), 9) if task.index in {bad} else task.finish()")
    assert ends.count("process ended") == len(BAD), ends


def in_ranks(job):
    ranks = job.ranks(SIZE)
    ranks[0]("put", "key", b"acknowledged")
    job.until_safe(SIZE)
    witness = job.guest(retry_for=5)
    witness.must(f"ledger = store.ledger('cycle', {2 * SIZE})")
    crash_together(ranks)
    code, said = job.tool("get", "key")
    if CONTROL:
        return (code, said) != (0, "acknowledged") and f"one crash took the key: {said}"
    if code == 0 or "not found" in said:
        return f"with no rank left, `holdfast get` gave {code}: {said}"
    for call in "store.get('key')", "store.put('key', b'')", "ledger.progress()", "list(ledger)":
        got = witness(call)
        if got not in ("Unavailable", "Unknown", "Closed"):
            return f"with no rank left, {call} gave {got!r}"
    return None


def under_run(job):
    command = "run", "--nodes", str(SIZE), "--", "env", f"PYTHONPATH={BUILD}/python"
    code, said = job.tool(*command, sys.executable, "-c", PROGRAM, f"{job.root}/claimed")
    print("`holdfast run` exited with", code)
    return not CONTROL and code != 128 + 9 and f"`holdfast run` exited with {code}: {said}"


def in_guests(job):
    ranks = job.ranks(SIZE)
    ranks[0]("put", "key", b"acknowledged")
    heir = job.guest()
    assert heir(f"{CLAIM}; task.finish(b'early')") is True
    crash_together([job.guest() for _ in range(SIZE)])
    finished = heir("sum(task.finish(b'late') for task in ledger)")
    results = heir("sorted(result for _, result in ledger.results())")
    late = SIZE - 1 + len(BAD)
    if (finished, results) != (late, [b""] * (SIZE - len(BAD)) + [b"early"] + [b"late"] * late):
        return f"after the guests' crashes, {finished} tasks were finished: {results}"
    job.until_safe(SIZE)
    return job.tool("get", "key") != (0, "acknowledged") and "crashes of guests took the key"


def scenario(job):
    for part in in_ranks, under_run, in_guests:
        job.dir = f"{job.root}/{part.__name__}"
        if fault := part(job):
            return fault
        job.kill_all()
    return None


run(scenario)
