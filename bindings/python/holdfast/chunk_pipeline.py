"""Hands Zarr's pipeline one chunk or shard at a time, so that the store knows what a get is for."""

from __future__ import annotations

import asyncio
import re
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import partial
from numbers import Integral
from typing import TYPE_CHECKING, Any, TypeVar

import numpy
import zarr

from .absent_chunks import metadata_above
from .operations import as_operation

if TYPE_CHECKING:
    from ._native import Item
    from .store import Store

T = TypeVar("T")
R = TypeVar("R")
MOST_AT_ONCE = 32


class ChunkUse:
    """That of a get which comes from no array."""

    def get_part(
        self, store: Store, _source: object, key: str, offset: int, size: int | None
    ) -> memoryview | None:
        item = store.get_range(key, offset, size)
        return None if item is None else item.view

    def is_replaced(self, _store: Store, _key: str) -> bool:
        return False


class _ShardChangedError(Exception):
    """No error of the store, for which a program's own store might repeat the same get."""


@dataclass
class _ReadInParts(ChunkUse):
    """Zarr gets a shard's index and then its chunks, which must all be of one version."""

    versions: dict[object, int] = field(default_factory=dict)
    met_a_write: bool = False

    def get_part(
        self, store: Store, source: object, key: str, offset: int, size: int | None
    ) -> memoryview | None:
        item = store.get_range(key, offset, size)
        version = 0 if item is None else item.version
        if self.versions.setdefault((source, key), version) != version:
            self.met_a_write = True
            raise _ShardChangedError(f"the shard {key!r} was written while it was read")
        return None if item is None else item.view


@dataclass
class _ReadAtOnce(ChunkUse):
    items: dict[object, Item | None] = field(default_factory=dict)

    def get_part(
        self, store: Store, source: object, key: str, offset: int, size: int | None
    ) -> memoryview | None:
        if (source, key) not in self.items:
            self.items.setdefault((source, key), store.get(key))
        item = self.items[source, key]
        return None if item is None else item.view[offset:][:size]


@dataclass
class _Write(ChunkUse):
    selection: Any
    is_complete: bool = False  # Zarr's own verdict, which misses some selections by index.
    shape: Sequence[int] = ()

    def is_replaced(self, store: Store, key: str) -> bool:
        if self.is_complete or _covers_all(self.selection, self.shape):
            return True
        return _covers_all(self.selection, _extent(key, metadata_above(store, key)))


def _extent(key: str, metadata: dict[str, Any]) -> list[int]:
    """Of the part of the chunk that lies within its array. Empty if that is not known."""
    try:
        shape = metadata.get("chunks") or metadata["chunk_grid"]["configuration"]["chunk_shape"]
        position = map(int, re.split("[/.]", key)[-len(shape) :])
        axes = zip(shape, position, metadata["shape"])
        return [min(length, end - number * length) for length, number, end in axes]
    except (KeyError, ValueError):
        return []


def _covers_all(selection: object, extent: Sequence[int]) -> bool:
    if not isinstance(selection, tuple) or not extent or len(selection) != len(extent):
        return False
    if not any(isinstance(index, numpy.ndarray) for index in selection):
        return all(map(_covers, selection, extent))
    try:
        written = numpy.zeros(extent, dtype=bool)
        written[selection] = True
    except (IndexError, ValueError, MemoryError):  # As when the array has shrunk.
        return False
    return written.size > 0 and bool(written.all())


def _covers(index: object, length: int) -> bool:
    if isinstance(index, slice):
        return length > 0 and len(range(length)[index]) == length
    return isinstance(index, Integral) and length == 1 and index == 0


_in_use: ContextVar[ChunkUse] = ContextVar("chunk_in_use")


def chunk_in_use() -> ChunkUse:
    return _in_use.get(ChunkUse())


@contextmanager
def _using(use: ChunkUse) -> Iterator[None]:
    """The outermost use holds, as a shard's codec may run within a pipeline or another shard."""
    token = _in_use.set(_in_use.get(use))
    try:
        yield
    finally:
        with suppress(ValueError):  # An unfinished coroutine is collected in another context.
            _in_use.reset(token)


@contextmanager
def _reading_in_parts() -> Iterator[None]:
    """Left without an error or a result if the read met a write."""
    with _using(in_parts := _ReadInParts()):
        try:
            yield
        except Exception:
            if not in_parts.met_a_write:
                raise


async def read_one_value(read: Callable[[], Awaitable[R]]) -> R:
    with _reading_in_parts():
        return await read()
    with _using(_ReadAtOnce()):
        return await read()


def read_one_value_sync(read: Callable[[], R]) -> R:
    with _reading_in_parts():
        return read()
    with _using(_ReadAtOnce()):
        return read()


def writing_shard(selection: object, shape: Sequence[int]) -> AbstractContextManager[None]:
    return _using(_Write(selection, shape=shape))


@dataclass(frozen=True)
class ChunkPipeline:
    inner: Any

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "inner"), name)

    def __iter__(self) -> Any:
        return iter(self.inner)

    async def read(self, batch_info: Iterable[Any], *args: Any, **kwargs: Any) -> tuple[Any, ...]:
        async def read_one(chunk: Any) -> Any:
            return await read_one_value(partial(self.inner.read, [chunk], *args, **kwargs))

        # Newer Zarr wants a result for each chunk.
        results = await map_in_turns(read_one, batch_info)
        return tuple(result for each in results for result in each or ())

    async def write(self, batch_info: Iterable[Any], *args: Any, **kwargs: Any) -> None:
        async def write_one(chunk: Any) -> None:
            _, _, selection, _, is_complete = chunk
            with _using(_Write(selection, is_complete)):
                await self.inner.write([chunk], *args, **kwargs)

        await map_in_turns(write_one, batch_info)


async def map_in_turns(work: Callable[[T], Awaitable[R]], items: Iterable[T]) -> list[R]:
    """One operation, whose few tasks each take the next item."""
    listed = [*items]
    untaken = enumerate(listed)
    results: dict[int, R] = {}

    async def take_turns() -> None:
        for number, item in untaken:
            results[number] = await work(item)

    async def run_tasks() -> None:
        tasks = min(len(listed), zarr.config.get("async.concurrency") or MOST_AT_ONCE, MOST_AT_ONCE)
        await asyncio.gather(*(take_turns() for _ in range(tasks)))

    await as_operation(run_tasks())
    return [results[number] for number in range(len(listed))]
