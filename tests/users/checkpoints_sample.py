"""Made checkpoints-format-2.tar.xz, with the last release that inferred lives.

usage: holdfast run --nodes 1 -- python3 checkpoints_sample.py DIRECTORY
"""

import sys

import numpy

import holdfast

with holdfast.open() as store, holdfast.attach() as guest:
    for mode in "named", "inferred":
        for life, steps in enumerate(([1, 2], [3]), 1):
            handles = [each.checkpoints(mode, parts=3) for each in (store, guest, store)]
            for saved in handles:
                saved.resume(life) if mode == "named" else saved.latest()
            for step in steps:
                handles[2].put(step, 2, [0])  # Each is replaced before its step is whole.
                handles[1].put(step, 1, [0])
                for part in 2, 1, 0:
                    handles[part].put(step, part, [life, step, part])
            handles[1].put(step + 1, 1, [life, step + 1, 1])
            handles[1].latest()
    store.checkpoints("single").put(7, 0, numpy.full(9 << 20, 7, "u1"))
    store.snapshot(sys.argv[1]).wait()
