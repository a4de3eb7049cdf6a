"""A tree of tasks, worked off through a ledger that grows, and through one for each generation.

python3 bench/growing_ledger.py --build build --tasks 635 --workers 16
"""

import argparse
import heapq
import os
import random
import subprocess
import sys
import time
from collections import deque
from pathlib import Path
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    import holdfast

ROOTS = 5


class Tree:
    """Task 0 and so on, with their children and their seconds. Most are short, and some long."""

    def __init__(self, tasks: int, mean_seconds: float, seed: int) -> None:
        dice = random.Random(seed)
        self.seconds = [dice.expovariate(1) * mean_seconds for _ in range(tasks)]
        self.children: list[list[int]] = [[] for _ in range(tasks)]
        for task in range(ROOTS, tasks):
            self.children[dice.randrange((task - ROOTS) // 3, (task - ROOTS) // 2 + 1)].append(task)

    def run(self, task: int) -> list[bytes]:
        time.sleep(self.seconds[task])
        return [b"%d" % child for child in self.children[task]]

    def seconds_with_free_queue(self, workers: int) -> float:
        ready, now = deque(range(ROOTS)), 0.0
        running: list[tuple[float, int]] = []
        while ready or running:
            while ready and len(running) < workers:
                task = ready.popleft()
                heapq.heappush(running, (now + self.seconds[task], task))
            now, task = heapq.heappop(running)
            ready.extend(self.children[task])
        return now


def growing(store: "holdfast.Store", name: str, tree: Tree) -> int:
    ledger = store.growing_ledger(name, ROOTS)
    ledger.seal()
    return sum(task.finish(more=tree.run(int(task.payload or task.index))) for task in ledger)


def generations(store: "holdfast.Store", name: str, tree: Tree) -> int:
    payloads, won, generation = [b"%d" % root for root in range(ROOTS)], 0, 0
    while payloads:
        ledger = store.ledger(f"{name}/{generation}", len(payloads))
        won += sum(task.finish(b" ".join(tree.run(int(payloads[task.index])))) for task in ledger)
        payloads = [child for _, result in ledger.results() for child in result.split()]
        generation += 1
    return won


def work(arguments: argparse.Namespace) -> None:
    import holdfast

    with holdfast.open(retry_for=60) as store:
        for seed in range(arguments.repeats):
            tree = Tree(arguments.tasks, arguments.milliseconds / 1000, seed)
            figures = [f"a free queue {tree.seconds_with_free_queue(store.size):.2f} s (computed)"]
            for way in (growing, generations):
                name = f"{way.__name__}{seed}"
                store.barrier(name)
                began = time.monotonic()
                store.add(f"won/{name}", way(store, name, tree))
                store.barrier(f"end/{name}")
                figures.append(f"{way.__name__} {time.monotonic() - began:.2f} s")
                if store.add(f"won/{name}", 0) != arguments.tasks:
                    sys.exit(f"{name} did not finish each task once")
            if store.rank == 0:
                print(", ".join(figures), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--tasks", type=int, default=635)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--milliseconds", type=float, default=50, help="a task's mean time")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    if "HOLDFAST_RANK" in os.environ:
        return work(arguments)
    launch = [arguments.build / "bin/holdfast", "run", "--nodes", str(arguments.workers), "--"]
    environment = {**os.environ, "PYTHONPATH": str(arguments.build.resolve() / "python")}
    subprocess.run([*launch, sys.executable, *sys.argv], env=environment, check=True)
    return None


if __name__ == "__main__":
    main()
