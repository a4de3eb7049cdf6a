"""torchrun's rendezvous, kept in the store, so that it outlives any of the job's hosts."""

from __future__ import annotations

import functools
import os
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta
from typing import Any

import torch.distributed as dist
from torch.distributed.elastic import rendezvous
from torch.distributed.elastic.agent.server import SimpleElasticAgent
from torch.distributed.elastic.multiprocessing.errors import ChildFailedError
from torch.distributed.elastic.rendezvous import dynamic_rendezvous

from .errors import Conflict, Error
from .opening import attach
from .sources import PortableHandle
from .store import Store

NAME = "holdfast"
RETRY_FOR = 60
STATE = "state"
JOIN_TIMEOUT = 600  # torchrun's default.
CHECK_ROUND_EVERY = 1.0


@contextmanager
def _raising(kind: type[Exception]) -> Iterator[None]:
    """torchrun handles only its own errors."""
    try:
        yield
    except Error as error:
        raise kind(f"Holdfast: {error}") from error


class _State(dynamic_rendezvous.RendezvousBackend):
    """Who takes part in which round. A key's version is the token that torchrun asks for."""

    name = NAME

    def __init__(self, store: Store) -> None:
        self._store = store

    def get_state(self) -> tuple[bytes, int] | None:
        with _raising(rendezvous.RendezvousConnectionError):
            item = self._store.get(STATE)
        return None if item is None else (item.value, item.version)

    def set_state(self, state: bytes, token: int | None = None) -> tuple[bytes, int, bool] | None:
        with _raising(rendezvous.RendezvousConnectionError):
            try:
                return state, self._store.put_if(STATE, state, token or 0), True
            except Conflict:
                found = self.get_state()
        return None if found is None else (*found, False)


class _Keys(dist.Store):
    """The calls with which torchrun's agents agree on ranks, and wait for each other."""

    def __init__(self, store: Store) -> None:
        super().__init__()
        self._store = store
        self.check_round: Callable[[], None] | None = None  # Raises to end a wait.

    def set(self, key: str, value: str | bytes) -> None:
        with _raising(dist.DistStoreError):
            self._store.put(key, value.encode() if isinstance(value, str) else value)

    def get(self, key: str) -> bytes:
        self.wait([key])
        with _raising(dist.DistStoreError):
            return self._store[key]

    def add(self, key: str, amount: int) -> int:
        with _raising(dist.DistStoreError):
            return self._store.add(key, amount)

    def wait(self, keys: list[str], timeout: timedelta | None = None) -> None:
        seconds = (self.timeout if timeout is None else timeout).total_seconds()
        end = time.monotonic() + seconds if seconds else float("inf")  # 0 is for ever.
        with _raising(dist.DistStoreError):
            for key in keys:
                while key not in self._store:
                    if self.check_round:
                        self.check_round()
                    if (left := end - time.monotonic()) <= 0:
                        raise dist.DistStoreError(f"{key!r} was not set within {seconds:g} s")
                    self._store.wait_version(key, timeout=min(left, CHECK_ROUND_EVERY))


class _RoundIsOver(Exception):
    """A participant has died or left, so the keys that the others wait for may never come."""


class _Handler(dynamic_rendezvous.DynamicRendezvousHandler):
    """One node's trouble ends only its own agent."""

    def shutdown(self) -> bool:
        """torchrun calls this however its agent ends. Only the training's end closes for all."""
        error = sys.exc_info()[1]
        if error is None or isinstance(error, ChildFailedError):
            return bool(super().shutdown())
        self._stop_heartbeats()
        return False

    def form_round(self, join_and_assign_ranks: Callable[[], None]) -> None:
        """Goes on to the next round whenever a participant is lost before the ranks are known."""
        self._store.check_round = self._check_round
        try:
            while True:
                with suppress(_RoundIsOver):
                    join_and_assign_ranks()
                    return
        finally:  # The exit barrier must keep its full wait.
            self._store.check_round = None

    def _get_world(self) -> tuple[int, int]:
        rank, size = super()._get_world()
        self._joined = self._state_holder.state.round, list(range(size))
        return rank, size

    def _check_round(self) -> None:
        with self._heartbeat_lock:
            self._state_holder.sync()  # It drops the nodes whose heartbeats have lapsed.
            state = self._state_holder.state
            if (state.round, sorted(state.participants.values())) != self._joined:
                raise _RoundIsOver


@functools.cache
def _let_handlers_repeat_rounds() -> None:
    """An agent assigns the ranks after its handler has returned, so the handler is not enough."""
    plain = SimpleElasticAgent._rendezvous

    def repeating(agent: Any, workers: Any) -> None:
        if isinstance(handler := workers.spec.rdzv_handler, _Handler):
            handler.form_round(functools.partial(plain, agent, workers))
        else:
            plain(agent, workers)

    SimpleElasticAgent._rendezvous = repeating


def create_handler(parameters: Any) -> Any:
    # Otherwise the workers meet in a server that the first round's first agent keeps.
    os.environ["TORCH_DISABLE_SHARE_RDZV_TCP_STORE"] = "1"
    _let_handlers_repeat_rounds()
    # The store opens only once its last node has come, as a round does.
    join_timeout = parameters.get_as_int("join_timeout", JOIN_TIMEOUT)
    with _raising(rendezvous.RendezvousConnectionError):
        job = attach(
            timeout=None if os.environ.get("HOLDFAST_TIMEOUT") else join_timeout,
            retry_for=None if os.environ.get("HOLDFAST_RETRY_FOR") else RETRY_FOR,
        )
    # A job that resumes from a snapshot must not find the rendezvous of its earlier run.
    launch = PortableHandle(job, RETRY_FOR).source.id
    run = job.confined(f"torchrun/{launch:016x}/{parameters.run_id}/")
    keys = _Keys(run.confined("keys/"))
    # Only this function reads torchrun's options, and it takes no class.
    handler = dynamic_rendezvous.create_handler(keys, _State(run), parameters)
    handler.__class__ = _Handler
    return handler
