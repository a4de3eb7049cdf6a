"""`erase`, `erase_if` and `del` accept the library's own keys, which `put` refuses. One such call makes
a log forget its records, checkpoints their steps, or a ledger a finished task's result. No later
call reports an error.

Promise: holdfast.h: "A key that contains "\\0holdfast1/" is the library's own, and cannot be
written." Erases are writes everywhere else in that header. Bug 12's fix left them out on purpose,
so that such keys of an older release can still be removed; `erase_prefix` can do that too.

The program has to spell the key out, as scans hide it; docs/snapshot-format.md gives the log's. With
--control it puts these keys instead, which is refused. Needs NumPy.
"""

from job import CONTROL, run

MAKE = """
log = store.log("outputs")
for _ in range(3):
    log.append(b"record")
saved = store.checkpoints("model")
saved.resume_alone()
saved.put(7, 0, numpy.ones(4))
for task in store.ledger("tasks", 1):
    task.finish(b"result")
"""
# What to erase, how, and a question with its right answer.
TRIES = [
    ("outputs\0holdfast1/log", "store.erase(key)", "store.log('outputs').end()", 3),
    ("model\0holdfast1/steps", "del store[key]", "store.checkpoints('model').latest()", 7),
    (
        "tasks\0holdfast1/tasks/0",
        "store.erase_if(key, store.get(key).version)",
        "store.ledger('tasks', 1).result(0)",
        b"result",
    ),
]


def scenario(job):
    ranks, faults = job.ranks(3), []
    ranks[0].must(MAKE)
    for key, erase, question, right in TRIES:
        assert ranks[1](question) == right
        done = ranks[1]("store.put(key, b'')" if CONTROL else erase, key=key)
        got = ranks[2](question)
        print(f"{key!r}: the write gave {done}, and then {question} gives {got}")
        if done != "InvalidArgument" and got != right:
            faults.append(key)
    return faults and f"these keys of the library's were erased: {faults}"


run(scenario)
