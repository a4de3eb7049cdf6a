"""Ranks share out tasks, and each task is finished exactly once, whichever ranks die."""

import sys

import holdfast

TASKS = 100
# Seconds after which a task of a rank that is up is taken over. Too short a time only wastes work.
LEASE = 10.0


def compute(task: int) -> int:
    return task * task


def work(store: holdfast.Store) -> int:
    ledger = store.ledger("squares", TASKS, lease=LEASE)
    for task in ledger:
        if task.finish(b"%d" % compute(task.index)):
            print(f"finished task {task.index}\n", end="", flush=True)
    return sum(int(ledger.result(index) or 0) for index in range(TASKS))


def main() -> None:
    try:
        with holdfast.open(retry_for=60) as store:
            try:
                outcome = f"the results add up to {work(store)}"
            except holdfast.Retired:  # This rank was paused, and the others have moved on.
                outcome = "the ledger is retired"
            print(f"rank {store.rank}: {outcome}\n", end="", flush=True)
    except holdfast.Closed as closed:
        sys.exit(f"the other ranks carry on without this process: {closed}")


if __name__ == "__main__":
    main()
