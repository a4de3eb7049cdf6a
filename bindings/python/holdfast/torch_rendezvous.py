"""torchrun's rendezvous, kept in the store, so that it outlives any of the job's hosts."""

from __future__ import annotations

import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import timedelta
from typing import Any

import torch.distributed as dist
from torch.distributed.elastic import rendezvous
from torch.distributed.elastic.rendezvous import dynamic_rendezvous

from .errors import Conflict, Error
from .opening import attach
from .sources import PortableHandle
from .store import Store

NAME = "holdfast"
RETRY_FOR = 60
STATE = "state"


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
        end = time.monotonic() + seconds
        with _raising(dist.DistStoreError):
            for key in keys:
                left = max(end - time.monotonic(), 0.001) if seconds else None  # 0 is for ever.
                if key not in self._store and self._store.wait_version(key, timeout=left) is None:
                    raise dist.DistStoreError(f"{key!r} was not set within {seconds:g} s")


def create_handler(parameters: Any) -> Any:
    # Otherwise the workers meet in a server that the first round's first agent keeps.
    os.environ["TORCH_DISABLE_SHARE_RDZV_TCP_STORE"] = "1"
    with _raising(rendezvous.RendezvousConnectionError):
        job = attach(retry_for=None if os.environ.get("HOLDFAST_RETRY_FOR") else RETRY_FOR)
    # A job that resumes from a snapshot must not find the rendezvous of its earlier run.
    launch = PortableHandle(job, RETRY_FOR).source.id
    run = job.confined(f"torchrun/{launch:016x}/{parameters.run_id}/")
    return dynamic_rendezvous.create_handler(_Keys(run.confined("keys/")), _State(run), parameters)
