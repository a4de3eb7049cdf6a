"""Runs blocking calls for asyncio, on threads that the end of the program does not wait for.

Python joins those of `asyncio.to_thread`, so after Ctrl-C it would sit out each call's retry_for.
"""

from __future__ import annotations

import asyncio
import os
import threading
from collections.abc import Callable
from concurrent.futures import Future
from queue import SimpleQueue
from typing import Any, TypeVar

T = TypeVar("T")
MOST_THREADS = 32


class _Pool:
    def __init__(self) -> None:
        self._work: SimpleQueue[tuple[Future[Any], Callable[[], Any]]] = SimpleQueue()
        self._idle = threading.Semaphore(0)
        self._unstarted = threading.Semaphore(MOST_THREADS)

    def submit(self, call: Callable[[], T]) -> Future[T]:
        if not self._idle.acquire(blocking=False) and self._unstarted.acquire(blocking=False):
            try:
                threading.Thread(target=self._serve, name="holdfast-calls", daemon=True).start()
            except RuntimeError:
                self._unstarted.release()
                raise
        future: Future[T] = Future()
        self._work.put((future, call))
        return future

    def _serve(self) -> None:
        while True:
            _run(*self._work.get())
            self._idle.release()


def _run(future: Future[T], call: Callable[[], T]) -> None:
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(call())
        except BaseException as error:
            future.set_exception(error)


_pools: dict[int, _Pool] = {}  # By process, as a fork takes no thread along.


async def in_daemon(call: Callable[[], T]) -> T:
    pool = _pools.get(os.getpid()) or _pools.setdefault(os.getpid(), _Pool())
    return await asyncio.wrap_future(pool.submit(call))
