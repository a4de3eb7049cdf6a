"""An ensemble that ends with the result of a calm run, whichever ranks die or pause."""

from typing import Any

import numpy

import holdfast

MEMBERS, CYCLES, CELLS = 24, 20, 10_000


def advance(member: int, cycle: int, mean: Any) -> Any:
    return 0.9 * numpy.roll(mean, 1) + numpy.random.default_rng([member, cycle]).normal(size=CELLS)


with holdfast.open(retry_for=60) as store:
    mean = numpy.zeros(CELLS)
    for cycle in range(CYCLES):
        for task in store.ledger(f"cycle/{cycle}", MEMBERS, lease=10):
            store.put_array(f"state/{cycle}/{task.index}", advance(task.index, cycle, mean))
            task.finish()
        states = [store.get_array(f"state/{cycle}/{member}") for member in range(MEMBERS)]
        mean = numpy.array(states).mean(axis=0)
        print(f"rank {store.rank}: cycle {cycle}, sum {float(mean.sum())!r}\n", end="", flush=True)
