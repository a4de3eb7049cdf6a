"""Made ensemble-format-1.tar.xz, with the last build that wrote the first form of each record.

usage: holdfast run --nodes 1 -- python3 ensemble_sample.py DIRECTORY
"""

import sys

import numpy

import holdfast

with holdfast.open() as store:
    store.put_array("small", numpy.arange(6, dtype="i2").reshape(2, 3))
    store.put_array("large", numpy.repeat(numpy.arange(9, dtype="u1"), 1 << 20))
    for life, steps in enumerate(([1, 2], [3]), 1):
        saved = store.checkpoints("model", parts=2)
        saved.latest()
        for step in steps:
            for part in 0, 1:
                saved.put(step, part, [life, step, part])
    saved.put(4, 0, [life, 4, 0])
    store.checkpoints("single").put(7, 0, [7])
    ledger = store.ledger("open", 200)
    for _ in range(100):
        task = next(ledger)
        task.finish(b"%d " % task.index * (1 + task.index % 2 * 50))
    next(ledger)
    retired = store.ledger("retired", 10)
    next(retired).finish()
    retired.retire()
    store.barrier("resumed")
    store.snapshot(sys.argv[1]).wait()
