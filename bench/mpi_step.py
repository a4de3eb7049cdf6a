"""Times an MPI model's step with no store, with an idle one, and with blocking calls in the step.

    PYTHONPATH=build/python mpirun -n 7 --bind-to core python3 bench/mpi_step.py

A step computes for 3 ms of processor time and ends in an allreduce. Each rank is a node, and makes
50 calls a second in random steps, 80% of them gets. It needs mpi4py.
"""

from __future__ import annotations

import os
import random
import time

from mpi4py import MPI

import holdfast

STEP_SECONDS = 0.003
STEPS = 1000
CALLS_A_SECOND = 50
KEYS = [f"task/{number}" for number in range(1000)]
VALUE = bytes(128)
WORLD = MPI.COMM_WORLD


def mean_step_ms(store: holdfast.Store | None = None) -> float:
    WORLD.barrier()
    began = time.perf_counter()
    for _ in range(STEPS):
        end = time.thread_time() + STEP_SECONDS
        while time.thread_time() < end:
            pass
        if store is not None and random.random() < CALLS_A_SECOND * STEP_SECONDS:
            call(store)
        WORLD.allreduce(0)
    return (time.perf_counter() - began) / STEPS * 1000


def call(store: holdfast.Store) -> None:
    if random.random() < 0.8:
        store.get(random.choice(KEYS))
    else:
        store.put(random.choice(KEYS), VALUE)


def main() -> None:
    os.environ["HOLDFAST_NODE"] = f"node{WORLD.rank}"
    alone = mean_step_ms()
    with holdfast.open(comm=WORLD) as store:
        for key in KEYS[WORLD.rank :: WORLD.size]:
            store.put(key, VALUE)
        idle, calling = mean_step_ms(), mean_step_ms(store)
    if WORLD.rank == 0:
        print(f"no store {alone:.2f} ms, idle {idle:.2f}, with calls {calling:.2f}", end=" ")
        print(f"({calling / alone - 1:+.0%})")


if __name__ == "__main__":
    main()
