"""Ends all of a Zarr operation before its caller hears of an error.

Zarr has a task for each chunk, and raises the first error while the others go on writing.
asyncio has no public way to a task's siblings, hence `_fut_waiter` and `_children`.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

from zarr.core.common import concurrent_map

from .daemons import in_daemon
from .errors import Error

T = TypeVar("T")
TURNS_PER_GATHER = 3  # For an error to end a task, then its gather, and to run that's callbacks.


@dataclass
class _UnderWay:
    writes: set[asyncio.Future[Any]] = field(default_factory=set)
    errors: set[asyncio.Future[Any]] = field(default_factory=set)  # No write begins meanwhile.


_of_loop: WeakKeyDictionary[asyncio.AbstractEventLoop, _UnderWay] = WeakKeyDictionary()


async def for_chunk(call: Callable[[], T], *, writes: bool = False) -> T:
    under_way = _of_loop.setdefault(asyncio.get_running_loop(), _UnderWay())
    while writes and under_way.errors:
        await asyncio.wait(under_way.errors)
    try:
        return await (_begin(in_daemon(call), under_way.writes) if writes else in_daemon(call))
    except Error:
        if gathers := _zarrs_gathers_above():
            for gather in gathers:
                gather.add_done_callback(_cancel_children)
            written = asyncio.ensure_future(_end_of(set(under_way.writes)))
            _begin(_end_of({written}, TURNS_PER_GATHER * (len(gathers) + 1)), under_way.errors)
            await asyncio.shield(written)
        raise


def _begin(work: Coroutine[Any, Any, T], among: set[asyncio.Future[Any]]) -> asyncio.Future[T]:
    among.add(task := asyncio.ensure_future(work))
    task.add_done_callback(among.discard)
    return task


async def _end_of(futures: set[asyncio.Future[Any]], more_turns: int = 0) -> None:
    if futures:
        await asyncio.wait(futures)
    for _ in range(more_turns):
        await asyncio.sleep(0)


def _cancel_children(gather: Any) -> None:
    for child in gather._children:
        child.cancel()


def _zarrs_gathers_above() -> list[Any]:
    """A program's own gathers are left alone, as it may want their other tasks to go on."""
    tasks: set[Any] = asyncio.all_tasks()
    parents = {
        child: task
        for task in tasks
        if hasattr(task._fut_waiter, "_children") and _is_in_zarrs_map(task.get_coro())
        for child in task._fut_waiter._children
    }
    gathers = []
    task: Any = asyncio.current_task()
    while task := parents.get(task):
        gathers.append(task._fut_waiter)
    return gathers


def _is_in_zarrs_map(coroutine: Any) -> bool:
    while hasattr(getattr(coroutine, "cr_await", None), "cr_code"):
        coroutine = coroutine.cr_await
    return getattr(coroutine, "cr_code", None) is concurrent_map.__code__
