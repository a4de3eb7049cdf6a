"""The store's calls."""

from __future__ import annotations

import json
import sys
import threading
import weakref
from collections.abc import Iterable, Mapping
from functools import partial
from multiprocessing import parent_process
from multiprocessing.util import Finalize
from types import TracebackType
from typing import TYPE_CHECKING, Any, AnyStr, Union, overload

from . import _native
from ._native import Item, Loaded
from .arrays import Array, Stat, dense, described, read_array, stat_of, whole_number
from .calls import ADD, ERASE, ERASE_IF, GET, GET_INTO, PUT, PUT_IF, SETTLE, WAIT, Buffer, Call, Key
from .ensemble import Checkpoints, Ledger
from .errors import Error, InvalidArgument
from .exiting import (
    Closer,
    end_late_if_need_be,
    exit_watch,
    fail_if_exiting,
    fatal_error,
    is_dropped_by_exit,
    is_failure,
    outlive_handled_signals,
    pass_failure_to_exit,
    working_children,
    working_threads,
)
from .handles import Queue, Scan, Task, all_results, its_number, only_result
from .log import Log
from .members import Member
from .paths import Path, encoded

if TYPE_CHECKING:
    from .zarr import ZarrStore

Pairs = Union[Mapping[Any, Buffer], Iterable[tuple[Key, Buffer]]]


class Store:
    """One rank of a job, from `holdfast.open`, or a guest, from `holdfast.attach`.

    Every call is thread-safe. Calls on keys return within 2 s, unless they have a longer timeout or
    `retry_for`; arrays and other ensemble calls are series of those. Any call may raise
    Unavailable, InvalidArgument or Closed, and any write Unknown or Full.
    """

    rank: int
    """This process's rank, or -1 for a guest."""
    size: int
    """How many ranks the job has."""

    def __init__(self, store: _native.Store, parent: Store | None = None) -> None:
        self._store = store
        self._parent = parent  # A guest closes once nothing refers to it.
        self._run: Any = store.run
        self._capsule = store.capsule()
        self.rank = store.rank()
        self.size = store.size()
        self._has_verdict = False  # The program has had it from close.
        # Unlike atexit, these also run in a process that multiprocessing started.
        if parent is not None:
            self._ending = Finalize(self, store.close, (None,))
        elif self.rank >= 0:
            self._ending = Finalize(None, self._at_exit, exitpriority=0)
            exit_watch.start_with_mpi()  # See _at_exit.
        else:
            self._ending = Finalize(self, _end_guest, (weakref.ref(self), store), exitpriority=0)
        if parent is None:
            end_late_if_need_be(store.close_implicitly, in_finalizers=not is_failure(fatal_error()))

    def confined(self, prefix: Key = "", *, read_only: bool = False) -> Store:
        """Another handle, which puts `prefix` before every key and name, and may refuse writes.

        Closing it, or leaving its `with` block, ends only that handle.
        """
        return Store(self._store.confined(prefix, bool(read_only)), self)

    def get(self, key: Key) -> Item | None:
        """The key's latest value and version, or None if there is no such key."""
        item: Item | None = self._run(GET, key, None, 0, None)
        return item

    def get_into(self, key: Key, buffer: Buffer) -> Loaded | None:
        """Reads the value into the start of a writable buffer, or returns None if it is absent.

        An array of any layout is filled in C order, as put reads it.
        Raises InvalidArgument, and leaves the buffer as it was, if the value does not fit.
        """
        loaded: Loaded | None = self._run(GET_INTO, key, buffer, 0, None)
        return loaded

    def get_range(self, key: Key, offset: int, size: int | None = None) -> Item | None:
        """Like get, for up to `size` bytes from `offset`, which counts from the end if negative."""
        item: Item | None = self._run(*Call.get_range(key, offset, size))
        return item

    def get_range_into(self, key: Key, offset: int, buffer: Buffer) -> Loaded | None:
        """Like get_into, for as many bytes from `offset` as the buffer and the value have."""
        loaded: Loaded | None = self._run(*Call.get_range_into(key, offset, buffer))
        return loaded

    def stat(self, key: Key) -> Stat | None:
        """The size and version, and an array's shape and type, without moving the data."""
        found = _native.stat(self._capsule, key)
        return stat_of(*found) if found else None

    def put(self, key: Key, value: Buffer) -> int:
        """Stores up to 64 MiB, an array in C order, and returns the new version."""
        version: int = self._run(PUT, key, value, 0, None)
        return version

    def put_if(self, key: Key, value: Buffer, version: int) -> int:
        """Puts only if the key is at `version`, or absent if that is 0. Else raises Conflict."""
        new_version: int = self._run(PUT_IF, key, value, version, None)
        return new_version

    def erase(self, key: Key) -> bool:
        """Returns whether there was a key to erase."""
        erased: bool = self._run(ERASE, key, None, 0, None)
        return erased

    def erase_if(self, key: Key, version: int) -> bool:
        """Erases only if the key is at `version`. Else raises Conflict."""
        erased: bool = self._run(ERASE_IF, key, None, version, None)
        return erased

    def add(self, key: Key, amount: int = 1) -> int:
        """Adds to a signed 64-bit counter that starts at 0, and returns the new count."""
        count: int = self._run(ADD, key, None, amount, None)
        return count

    def wait(self, key: Key, newer_than: int = 0, timeout: float | None = 2.0) -> Item | None:
        """Gets the key once its version is above `newer_than`, or returns None on timeout."""
        item: Item | None = self._run(WAIT, key, None, newer_than, timeout)
        return item

    def wait_version(
        self, key: Key, newer_than: int = 0, timeout: float | None = 2.0
    ) -> int | None:
        """Like wait, but returns only the version, so that the value does not travel."""
        version: int | None = self._run(*Call.wait_version(key, newer_than, timeout))
        return version

    def settle(self, ticket: int) -> int | None:
        """Returns or raises what a write that ended Unknown would have, or None if it never can.

        Raises Unknown again while the key's holders cannot be reached.
        """
        result: int | None = self._run(SETTLE, b"", None, ticket, None)
        return result

    def batch(self, calls: Iterable[Call]) -> list[Any]:
        """Makes the calls together, in no set order. Each gives its result, or an Error object."""
        return self._store.batch(calls, calls)

    def get_many(self, keys: Iterable[Key]) -> list[Item | None | Error]:
        """For each key, in order: its item, None, or the Error that `get` would have raised."""
        return self._store.batch(_gets(keys), keys)

    def put_many(self, pairs: Pairs) -> list[int | Error]:
        """For each pair, in order: its version, or the Error that `put` would have raised."""
        return self._store.batch(_puts(pairs), pairs)

    def start(self, call: Call) -> Task[Any]:
        """Starts one call, and does not wait for it."""
        calls = [call]
        return Task(self, self._store.start(calls, calls), only_result)

    def get_async(self, key: Key) -> Task[Item | None]:
        return self.start(Call.get(key))

    def put_async(self, key: Key, value: Buffer) -> Task[int]:
        """The value is copied before this returns."""
        return self.start(Call.put(key, value))

    def batch_async(self, calls: Iterable[Call]) -> Task[list[Any]]:
        return Task(self, self._store.start(calls, calls), all_results)

    def get_many_async(self, keys: Iterable[Key]) -> Task[list[Item | None | Error]]:
        return Task(self, self._store.start(_gets(keys), keys), all_results)

    def put_many_async(self, pairs: Pairs) -> Task[list[int | Error]]:
        return Task(self, self._store.start(_puts(pairs), pairs), all_results)

    def queue(self) -> Queue:
        return Queue(self, self._store.queue())

    @overload
    def scan(self) -> Scan[str]: ...
    @overload
    def scan(self, prefix: AnyStr) -> Scan[AnyStr]: ...
    def scan(self, prefix: Any = "") -> Scan[Any]:
        """Every key with the prefix, once, in no set order, and of the prefix's type."""
        return Scan(self, self._store.scan(prefix, False))

    @overload
    def scan_level(self) -> Scan[str]: ...
    @overload
    def scan_level(self, prefix: AnyStr) -> Scan[AnyStr]: ...
    def scan_level(self, prefix: Any = "") -> Scan[Any]:
        """Like `scan`, but keys with a "/" after the prefix come as their folder, as "a/b/"."""
        return Scan(self, self._store.scan(prefix, True))

    def erase_prefix(self, prefix: Key) -> Task[int]:
        """Starts erasing the keys with a prefix. The task's result is how many it erased."""
        return Task(self, self._store.erase_prefix(prefix), its_number)

    def snapshot(self, path: Path, *, prefix: Key | None = None) -> Task[int]:
        """Starts saving the store in a new directory. The task's result is how many keys it has.

        With a `prefix` it has only those keys, and no job starts from it unless it is named.
        """
        return Task(self, self._store.snapshot(encoded(path), prefix), its_number)

    def put_array(self, key: Key, array: Array) -> int:
        """Stores an array of any size with its shape, type and order. It appears all at once."""
        kept = dense(array)
        return _native.put_array(self._capsule, key, described(kept))

    def get_array(
        self, key: Key, index: object = None, *, dtype: Any = None, out: Array | None = None
    ) -> Array | None:
        """The array, or only `array[index]`, or None if there is no such key.

        Raises InvalidArgument unless it has the `dtype`, or the type and shape of `out`.
        """
        return read_array(partial(_native.get_array, self._capsule, key), index, dtype, out)

    def erase_array(self, key: Key) -> bool:
        """Like erase, but also frees the chunks of an array above 8 MiB."""
        return _native.erase_array(self._capsule, key)

    def checkpoints(self, name: Key, parts: int = 1, keep: int = 2) -> Checkpoints:
        """The saved steps of one model, each in `parts` parts. With keep=0 they are only read."""
        numbers = whole_number(parts, "parts"), whole_number(keep, "keep")
        return Checkpoints(self, _native.Checkpoints(self._capsule, name, *numbers))

    def barrier(self, name: Key, timeout: float | None = None) -> list[int]:
        """Waits until every rank has arrived, is down or has closed. All get the same list."""
        return _native.barrier(self._capsule, name, timeout)

    def ledger(
        self, name: Key, count: int, lease: float | None = 60, *, max_crashes: int = 2
    ) -> Ledger:
        """Tasks 0 to count - 1. One that is not renewed for `lease` seconds may be taken over.

        One whose owners have crashed `max_crashes` times is set aside as failed.
        """
        return self._open_ledger(name, count, lease, max_crashes, grows=False)

    def growing_ledger(
        self, name: Key, count: int = 0, lease: float | None = 60, *, max_crashes: int = 2
    ) -> Ledger:
        """Like `ledger`, but `add` and `finish` give it more tasks. Loops end only after `seal`."""
        return self._open_ledger(name, count, lease, max_crashes, grows=True)

    def _open_ledger(
        self, name: Key, count: int, lease: float | None, max_crashes: int, *, grows: bool
    ) -> Ledger:
        ledger = _native.Ledger(self._capsule, name, whole_number(count, "count"), lease, grows)
        ledger.set_max_crashes(whole_number(max_crashes, "max_crashes"))
        return Ledger(self, ledger)

    def log(self, name: Key) -> Log:
        """A log that any process appends to, and others follow in order."""
        return Log(self, _native.Log(self._capsule, name))

    def zarr(self, path: str, *, read_only: bool = False) -> ZarrStore:
        """The keys under `path`, as a store for Zarr 3, xarray and Dask. It needs Zarr 3.1."""
        from .zarr import ZarrStore

        return ZarrStore(self, path, read_only=read_only)

    def status(self, interval: float = 0.1) -> dict[str, Any]:
        """What `holdfast status --json` reports, with rates over `interval` seconds."""
        report: dict[str, Any] = json.loads(self._store.status(interval).value)
        return report

    def __getitem__(self, key: Key) -> bytes:
        item = _native.get_as_one_value(self._capsule, key)
        if item is None:
            raise KeyError(key)
        return item.value

    def __setitem__(self, key: Key, value: Buffer) -> None:
        self.put(key, value)

    def __delitem__(self, key: Key) -> None:
        if not self.erase_array(key):
            raise KeyError(key)

    def __contains__(self, key: Key) -> bool:
        return self.get_range(key, 0, 0) is not None

    def __iter__(self) -> Scan[str]:
        return self.scan()

    def down_ranks(self) -> list[int]:
        """The ranks that are down now. One that was only paused comes back."""
        return self._store.down_ranks()

    def alive(self) -> None:
        """Tells `holdfast launch --hung-after` that this member makes progress."""
        self._store.alive()

    def members(self) -> list[Member]:
        """The members of `holdfast launch`, as of a few seconds ago. Any other job has none."""
        return [Member(*row) for row in self._store.members()]

    def close(self, timeout: float | None = None) -> None:
        """Serves until every rank that is up has called close. On Timeout, it is leaving."""
        try:
            self._store.close(timeout)
        except Error as error:
            self._has_verdict = type(error) is Error
            if self._has_verdict:
                fail_if_exiting(error)
            raise
        self._ending.cancel()

    def leave(self) -> None:
        """Hands this rank's copies over and stops.

        If the others are on under three nodes or two domains, it serves on until they have
        finished. So they must not wait for it to return.
        """
        self._leave(after_error=False)

    def leave_after_error(self) -> None:
        """Leaves even if writes need it. After 5 s it only waits while it has a last copy."""
        self._leave(after_error=True)

    def _leave(self, after_error: bool) -> None:
        self._store.leave(after_error)
        self._ending.cancel()
        pass_failure_to_exit()

    def __enter__(self) -> Store:
        return self

    def __exit__(
        self,
        kind: type[BaseException] | None,
        error: BaseException | None,
        trace: TracebackType | None,
    ) -> None:
        # After an error the other ranks may be waiting for this one, so closing could hang. A
        # generator cannot tell why its caller has stopped, so it must suit a success and a failure.
        if isinstance(error, GeneratorExit):
            try:
                self._store.await_background_puts()
            finally:
                self.leave_after_error()
        elif is_failure(error):
            self.leave_after_error()
        elif not self._has_verdict:
            self.close()

    def _at_exit(self) -> None:
        """A rank that forgets to close must not take its share of the data along."""
        error = fatal_error()
        has_ended_well = not is_failure(error)
        # Python waits for the children next. Those that are ranks wait for this one to close.
        ranks, workers = working_children() if has_ended_well and self.rank >= 0 else ([], [])
        # Only an interpreter that is shutting down goes on to C's exit, which knows the status of a
        # sys.exit. Whoever else runs this, as multiprocessing does, may call os._exit next.
        is_child = parent_process() is not None
        reaches_exit = not (ranks or is_child or threading.main_thread().is_alive())
        # mpi4py's MPI_Finalize comes before that, and waits for ranks that may wait for this one.
        has_mpi = "mpi4py.MPI" in sys.modules
        if error is None and reaches_exit and self._store.close_at_exit(has_mpi):
            outlive_handled_signals()
            return
        # multiprocessing runs this before it waits for the threads, which may still make calls. The
        # workers may be guests, and a manager ends only in a finalizer that is yet to run.
        has_threads = has_ended_well and is_child and bool(working_threads())
        if has_threads or workers:
            closer = Closer(
                self._store.close_implicitly, workers, awaits_main=has_threads and not ranks
            )
            closer.start()
            if not has_threads:
                Finalize(None, closer.join, exitpriority=-1)
        elif has_ended_well:
            _close_for_good(self._store)
        else:
            self.leave_after_error()

    def __repr__(self) -> str:
        return f"<holdfast.Store, rank {self.rank} of {self.size}>"


def _end_guest(guest: weakref.ref[Store], native: _native.Store) -> None:
    """Runs at exit, or once nothing refers to the guest or to its handles."""
    if (store := guest()) is not None:
        store._at_exit()
    elif not (is_dropped_by_exit() and native.close_at_exit(False)):
        _close_for_good(native)


def _close_for_good(native: _native.Store) -> None:
    """No other way out may follow, so a signal's exception must not leave the store open."""
    try:
        while True:
            try:
                native.await_background_puts()
                return native.close_implicitly()
            except BaseException as error:
                if is_failure(error):
                    native.leave(True)
                    raise
    finally:
        pass_failure_to_exit()


def _gets(keys: Iterable[Key]) -> Iterable[Call]:
    if isinstance(keys, (str, bytes)):
        raise InvalidArgument("get_many takes a list of keys; for one key use get")
    return map(Call.get, keys)


def _puts(pairs: Pairs) -> Iterable[Call]:
    each = pairs.items() if isinstance(pairs, Mapping) else pairs
    return (Call.put(key, value) for key, value in each)
