"""Ranks share out tasks, and each task is finished exactly once, whichever ranks die."""

from __future__ import annotations

import json
import time
from collections.abc import Callable
from typing import Any

import holdfast

TASKS = 100


def compute(task: int) -> int:
    return task * task


def surely(store: holdfast.Store, call: Callable[..., Any], *arguments: object) -> Any:
    """Makes a call until it has an answer. A write takes effect once, or raises Conflict."""
    while True:
        try:
            return call(*arguments)
        except holdfast.Unavailable:
            continue  # It did not happen.
        except holdfast.Unknown as unknown:
            result = settled(store, unknown.ticket)
            if result is not None:
                return result


def settled(store: holdfast.Store, ticket: int) -> Any:
    while True:
        try:
            return store.settle(ticket)
        except holdfast.Unknown:
            continue


def try_task(store: holdfast.Store, task: int) -> int | None:
    """Returns the task's result, or None while another rank is working on it."""
    key = f"task/{task}"
    item = surely(store, store.get, key)
    if item is not None:
        entry = json.loads(item.value)
        if "result" in entry:
            return int(entry["result"])
        # A claim of our own was left by this rank's process before a restart.
        if entry["owner"] not in (store.rank, *store.down_ranks()):
            return None
    try:
        claim = json.dumps({"owner": store.rank}).encode()
        version = surely(store, store.put_if, key, claim, item.version if item else 0)
        result = compute(task)
        surely(store, store.put_if, key, json.dumps({"result": result}).encode(), version)
    except holdfast.Conflict:
        return None  # Another rank won the claim, or took over while this one was paused.
    print(f"finished task {task}\n", end="", flush=True)
    return result


def main() -> None:
    with holdfast.open() as store:
        first = TASKS * store.rank // store.size
        tasks = [*range(first, TASKS), *range(first)]
        results: dict[int, int] = {}
        while waiting := [task for task in tasks if task not in results]:
            for task in waiting:
                if (result := try_task(store, task)) is not None:
                    results[task] = result
            time.sleep(0.05)
        print(f"rank {store.rank}: the results add up to {sum(results.values())}\n", end="")


if __name__ == "__main__":
    main()
