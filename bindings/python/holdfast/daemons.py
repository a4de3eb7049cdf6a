"""Runs blocking calls for asyncio, on threads that the end of the program does not wait for.

Python joins those of `asyncio.to_thread`, so after Ctrl-C it would sit out each call's retry_for.
"""

from __future__ import annotations

import asyncio
import os
import threading
from collections.abc import Callable
from concurrent.futures import Future
from contextvars import copy_context
from queue import SimpleQueue
from typing import Any, TypeVar

T = TypeVar("T")
MOST_THREADS = 4096
MOST_IDLE_THREADS = 32


class _Pool:
    """Each call gets a thread, as those before it may be waiting out an outage."""

    def __init__(self) -> None:
        self._work: SimpleQueue[tuple[Future[Any], Callable[[], Any]]] = SimpleQueue()
        self._lock = threading.Lock()
        self._threads = 0
        self._calls = 0  # Queued or running.

    def submit(self, call: Callable[[], T]) -> Future[T]:
        future: Future[T] = Future()
        with self._lock:
            if self._threads <= self._calls and self._threads < MOST_THREADS:
                self._start_thread()
            self._calls += 1
            self._work.put((future, call))
        return future

    def _start_thread(self) -> None:
        try:
            threading.Thread(target=self._serve, name="holdfast-calls", daemon=True).start()
            self._threads += 1
        except RuntimeError:  # The system allows no more, so the call waits for its turn.
            if self._threads == 0:
                raise

    def _serve(self) -> None:
        while True:
            _run(*self._work.get())
            with self._lock:
                self._calls -= 1
                if self._threads - self._calls > MOST_IDLE_THREADS:
                    self._threads -= 1
                    return


def _run(future: Future[T], call: Callable[[], T]) -> None:
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(call())
        except BaseException as error:
            future.set_exception(error)


_pools: dict[int, _Pool] = {}  # By process, as a fork takes no thread along.


async def in_daemon(call: Callable[[], T]) -> T:
    pool = _pools.get(os.getpid()) or _pools.setdefault(os.getpid(), _Pool())
    context = copy_context()
    return await asyncio.wrap_future(pool.submit(lambda: context.run(call)))
