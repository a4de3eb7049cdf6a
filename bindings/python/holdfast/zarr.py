"""A store for Zarr 3, and so for xarray and Dask. Nothing else in the package imports Zarr.

dataset.to_zarr(store.zarr("out"))
xarray.open_zarr(holdfast.open_snapshot("saved").zarr("out"))
"""

from __future__ import annotations

import asyncio
import itertools
import os
from collections.abc import AsyncIterator, Iterable
from contextlib import suppress
from typing import Any

from zarr.abc import store as abc
from zarr.core.buffer import Buffer, BufferPrototype, default_buffer_prototype

from .errors import Conflict, InvalidArgument
from .sources import reach_of, shared_store
from .store import Store

# Zarr never repeats a call, so calls wait out a failover even if the handle's own do not.
DEFAULT_RETRY_FOR = 60.0
KEYS_AT_ONCE = 4096


class ZarrStore(abc.Store):
    """The keys under `path` + "/" of a job or a snapshot. Each chunk is one plain value.

    A pickled copy opens the same job as a guest, or the same snapshot, at its first call.
    """

    supports_writes = True
    supports_deletes = True
    supports_listing = True

    def __init__(self, store: Store, path: str, *, read_only: bool = False) -> None:
        # Zarr's mode "w" erases all of its store, which must not be all of the job's keys.
        if not isinstance(path, str) or not path.rstrip("/"):
            raise InvalidArgument(f"the path of a Zarr store is {path!r}; give one such as 'out'")
        self._path = _folder(path)
        self._reach = reach_of(store)
        self._identity = self._reach.source, self._reach.prefix + os.fsencode(self._path)
        super().__init__(read_only=read_only or self._reach.is_read_only)
        is_patient = self._reach.retry_for > 0 or self._reach.source.is_snapshot
        self._own = store if is_patient else None

    def _handle(self) -> Store:
        if self._own is not None:
            return self._own
        source, prefix, _, retry_for = self._reach
        return shared_store(source, retry_for or DEFAULT_RETRY_FOR).confined(prefix)

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "_own": None}

    def __eq__(self, other: object) -> bool:
        return isinstance(other, ZarrStore) and self._identity == other._identity

    def __hash__(self) -> int:
        return hash(self._identity)

    def __repr__(self) -> str:
        path = os.fsdecode(self._identity[1])
        return f"<holdfast.ZarrStore {path!r} of {self._reach.source.directory!r}>"

    def with_read_only(self, read_only: bool = False) -> ZarrStore:
        if self._reach.is_read_only and not read_only:
            raise InvalidArgument("a snapshot, or a read-only handle, can only be read")
        other = object.__new__(type(self))
        other.__dict__.update(vars(self), _read_only=read_only, _is_open=False)
        return other

    def get_sync(
        self,
        key: str,
        *,
        prototype: BufferPrototype | None = None,
        byte_range: abc.ByteRequest | None = None,
    ) -> Buffer | None:
        handle, key = self._handle(), self._path + key
        item = handle.get(key) if byte_range is None else handle.get_range(key, *_span(byte_range))
        if item is None:
            return None
        return (prototype or default_buffer_prototype()).buffer.from_bytes(item.view)

    def set_sync(self, key: str, value: Buffer) -> None:
        self._check_writable()
        self._handle().put(self._path + key, value.as_numpy_array())

    def delete_sync(self, key: str) -> None:
        self._check_writable()
        self._handle().erase(self._path + key)

    async def get(
        self,
        key: str,
        prototype: BufferPrototype | None = None,
        byte_range: abc.ByteRequest | None = None,
    ) -> Buffer | None:
        return await asyncio.to_thread(
            self.get_sync, key, prototype=prototype, byte_range=byte_range
        )

    async def get_partial_values(
        self, prototype: BufferPrototype, key_ranges: Iterable[tuple[str, abc.ByteRequest | None]]
    ) -> list[Buffer | None]:
        gets = [self.get(key, prototype, part) for key, part in key_ranges]
        return [*await asyncio.gather(*gets)]

    async def exists(self, key: str) -> bool:
        return await asyncio.to_thread(lambda: self._path + key in self._handle())

    async def getsize(self, key: str) -> int:
        found = await asyncio.to_thread(lambda: self._handle().stat(self._path + key))
        if found is None:
            raise FileNotFoundError(key)
        return found.size

    async def set(self, key: str, value: Buffer) -> None:
        await asyncio.to_thread(self.set_sync, key, value)

    async def set_if_not_exists(self, key: str, value: Buffer) -> None:
        self._check_writable()
        key = self._path + key
        with suppress(Conflict):
            await asyncio.to_thread(lambda: self._handle().put_if(key, value.as_numpy_array(), 0))

    async def delete(self, key: str) -> None:
        await asyncio.to_thread(self.delete_sync, key)

    async def delete_dir(self, prefix: str) -> None:
        self._check_writable()
        folder = self._path + _folder(prefix)
        await asyncio.to_thread(lambda: self._handle().erase_prefix(folder).wait())

    def list(self) -> AsyncIterator[str]:
        return self.list_prefix("")

    async def list_prefix(self, prefix: str) -> AsyncIterator[str]:
        scan = await asyncio.to_thread(lambda: self._handle().scan(self._path + prefix))
        while keys := await asyncio.to_thread(lambda: [*itertools.islice(scan, KEYS_AT_ONCE)]):
            for key in keys:
                yield key[len(self._path) :]

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        folder = _folder(prefix)
        names = {key[len(folder) :].partition("/")[0] async for key in self.list_prefix(folder)}
        for name in sorted(names):
            yield name


def _folder(prefix: str) -> str:
    return prefix.rstrip("/") + "/" if prefix.rstrip("/") else ""


def _span(request: abc.ByteRequest) -> tuple[int, int | None]:
    if isinstance(request, abc.RangeByteRequest):
        return request.start, max(request.end - request.start, 0)
    if isinstance(request, abc.OffsetByteRequest):
        return request.offset, None
    if isinstance(request, abc.SuffixByteRequest):
        return -request.suffix, request.suffix
    raise InvalidArgument(f"Unexpected byte_range, got {request!r}")  # In Zarr's own words.
