"""Ranks share out tasks, and each task is finished exactly once, whichever ranks die."""

from __future__ import annotations

import contextlib
import json
import sys
import time
from collections.abc import Callable
from typing import Any

import holdfast

TASKS = 100
# Seconds after which a claim of a rank that is up is taken over. Too short a time only wastes work.
LEASE = 10.0
# Written once every task is finished, and never erased. It says that an absent task is not new.
TOTAL = "total"


class Over(Exception):
    """Other ranks have finished every task."""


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


def is_orphan(store: holdfast.Store, owner: int, seen_at: float) -> bool:
    """A rank that is up may have closed, or have forgotten its claim in a restart or a restore."""
    gone = owner >= store.size or owner in (store.rank, *store.down_ranks())
    return gone or time.monotonic() - seen_at > LEASE


def try_task(store: holdfast.Store, task: int, seen: dict[tuple[int, int], float]) -> int | None:
    """Returns the task's result, or None to be asked again. `seen` has when claims were seen."""
    key = f"task/{task}"
    item = surely(store, store.get, key)
    if item is not None:
        entry = json.loads(item.value)
        if "result" in entry:
            return int(entry["result"])
        seen_at = seen.setdefault((task, item.version), time.monotonic())
        if not is_orphan(store, entry["owner"], seen_at):
            return None
    claim = json.dumps({"owner": store.rank}).encode()
    try:
        version = surely(store, store.put_if, key, claim, item.version if item else 0)
    except holdfast.Conflict:
        return None
    # Only a look after the claim is safe: this rank may be paused at any point before it.
    if surely(store, store.get, TOTAL) is not None:
        with contextlib.suppress(holdfast.Conflict):
            surely(store, store.erase_if, key, version)
        raise Over
    return finish(store, task, compute(task), version)


def finish(store: holdfast.Store, task: int, result: int, version: int) -> int | None:
    """The first rank with a result wins, so a takeover never holds a slow task back."""
    key = f"task/{task}"
    while True:
        try:
            surely(store, store.put_if, key, json.dumps({"result": result}).encode(), version)
        except holdfast.Conflict:
            item = surely(store, store.get, key)
            if not item or "result" in json.loads(item.value) or surely(store, store.get, TOTAL):
                return None
            version = item.version
        else:
            print(f"finished task {task}\n", end="", flush=True)
            return result


def work(store: holdfast.Store) -> int:
    """Returns the sum of all results. The tasks may be erased once it has, on any rank."""
    first = TASKS * store.rank // store.size
    tasks = [*range(first, TASKS), *range(first)]
    results: dict[int, int] = {}
    seen: dict[tuple[int, int], float] = {}
    while (total := surely(store, store.get, TOTAL)) is None:
        with contextlib.suppress(Over):
            for task in tasks:
                if task not in results and (result := try_task(store, task, seen)) is not None:
                    results[task] = result
        if len(results) == TASKS:
            surely(store, store.put, TOTAL, str(sum(results.values())).encode())
        else:
            time.sleep(0.05)
    return int(total.value)


def main() -> None:
    try:
        with holdfast.open() as store:
            total = work(store)
            print(f"rank {store.rank}: the results add up to {total}\n", end="", flush=True)
    except holdfast.Closed as closed:
        sys.exit(f"the other ranks carry on without this process: {closed}")


if __name__ == "__main__":
    main()
