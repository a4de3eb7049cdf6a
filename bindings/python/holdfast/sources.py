"""A handle that can be pickled, so that another process opens the same job or snapshot."""

from __future__ import annotations

import os
import pathlib
from collections.abc import Callable
from functools import lru_cache
from typing import Any, NamedTuple
from uuid import UUID, uuid4
from weakref import WeakKeyDictionary, WeakValueDictionary

from . import _native
from .errors import Closed, InvalidArgument
from .paths import encoded
from .starting import start_guest
from .store_calls import StoreCalls

_processes: dict[int, UUID] = {}
_names: WeakKeyDictionary[StoreCalls, UUID] = WeakKeyDictionary()
_handles: WeakValueDictionary[UUID, StoreCalls] = WeakValueDictionary()


class Source(NamedTuple):
    directory: str  # Empty for a job that has none.
    id: int  # Differs for each launch of a job, and for each snapshot.
    is_snapshot: bool


class PortableHandle:
    """In the handle's own process it is that handle, as are its copies, and ends with it."""

    def __init__(self, store: StoreCalls, default_retry_for: float) -> None:
        path, number, is_snapshot, prefix, read_only, retry_for = _native.source_of(store._capsule)
        # Not abspath, which drops "link/.." as text.
        directory = str(pathlib.Path(os.fsdecode(path)).absolute()) if path else ""
        self.source = Source(directory, number, is_snapshot)
        self.prefix = prefix
        self.is_read_only = read_only
        self._retry_for = retry_for or default_retry_for
        self._own: StoreCalls | None = store
        self._wrap: Callable[[_native.Store], StoreCalls] = type(store)
        self._process = _this_process()
        self._is_rank = store.rank >= 0
        self._name = _name_of(store)
        while store._parent is not None:
            store = store._parent
        self._name_of_whole = _name_of(store)

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "_own": None}

    def here(self) -> StoreCalls:
        whole = None
        if self._process == _this_process():
            if self._own is None:
                self._own = _handles.get(self._name)
            if self._own is not None:
                return self._own
            whole = _handles.get(self._name_of_whole)
            if whole is None and self._is_rank:
                raise Closed("the rank has closed")
        if whole is None:
            whole = _opened(_this_process(), self._wrap, self.source, self._retry_for)
        return whole.confined(self.prefix, read_only=self.is_read_only)


def _this_process() -> UUID:
    pid = os.getpid()
    return _processes.get(pid) or _processes.setdefault(pid, uuid4())


def _name_of(store: StoreCalls) -> UUID:
    name = _names.setdefault(store, uuid4())
    _handles[name] = store
    return name


@lru_cache(maxsize=8)
def _opened(
    _process: UUID, wrap: Callable[[_native.Store], StoreCalls], source: Source, retry_for: float
) -> StoreCalls:
    """This process's guest of the job, or reader of the snapshot. Dask asks once for each task."""
    if not source.directory:
        raise InvalidArgument(
            "the job has no directory, so no other process can attach to it; set HOLDFAST_DIR"
        )
    if source.is_snapshot:
        store = wrap(_native.open_snapshot(encoded(source.directory)))
    else:
        store = wrap(start_guest(source.directory, retry_for, retry_for))
    if PortableHandle(store, retry_for).source.id != source.id:
        store.close()
        kind = "snapshot" if source.is_snapshot else "job"
        raise Closed(f"{source.directory!r} has another {kind} by now; open that one to use it")
    return store
