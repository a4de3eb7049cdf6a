"""Names a job or a snapshot, so that another process can open the same one."""

from __future__ import annotations

import os
from functools import lru_cache
from typing import NamedTuple

from . import _native
from .errors import Closed
from .opening import attach, open_snapshot
from .store import Store


class Source(NamedTuple):
    directory: str
    id: int  # Differs for each launch of a job, and for each snapshot.
    is_snapshot: bool


class Reach(NamedTuple):
    """What one handle is connected to, and how."""

    source: Source
    prefix: bytes
    is_read_only: bool
    retry_for: float


def reach_of(store: Store) -> Reach:
    directory, number, is_snapshot, *rest = _native.source_of(store._capsule)
    return Reach._make(
        [Source(os.path.abspath(os.fsdecode(directory)), number, is_snapshot), *rest]
    )


def shared_store(source: Source, retry_for: float) -> Store:
    """This process's guest of the job, or reader of the snapshot. Dask asks once for each task."""
    return _opened(os.getpid(), source, retry_for)


@lru_cache(maxsize=8)
def _opened(_process: int, source: Source, retry_for: float) -> Store:
    if source.is_snapshot:
        store = open_snapshot(source.directory)
    else:
        store = attach(source.directory, retry_for=retry_for)
    if reach_of(store).source.id != source.id:
        store.close()
        kind = "snapshot" if source.is_snapshot else "job"
        raise Closed(f"{source.directory!r} has another {kind} by now; open that one to use it")
    return store
