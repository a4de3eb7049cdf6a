"""Keeps Zarr's read of a shard's index and its reads of that shard's chunks on one value.

Zarr makes them as separate calls of one task, and a write between them moves the chunks.
"""

from __future__ import annotations

import struct
from contextvars import ContextVar
from dataclasses import dataclass
from typing import TYPE_CHECKING

from .absent_chunks import metadata_above
from .errors import Unavailable

if TYPE_CHECKING:
    from .store import Store

ENTRY = struct.Struct("<QQ")  # A chunk's offset and length, with Zarr's usual codecs for an index.
NO_CHUNK = 2**64 - 1


class ChunkGone(Exception):  # noqa: N818 - it is no error.
    """The shard is there, and the chunk now has the fill value."""


@dataclass
class ShardRead:
    name: object
    index_span: tuple[int, int | None]
    index: memoryview | None = None
    version: int = 0

    def get(self, store: Store, key: str, span: tuple[int, int | None]) -> memoryview | None:
        item = store.get_range(key, *span)
        if item is None:
            return None
        if span == self.index_span:
            self.index, self.version = item.view, item.version
        if self.index is None or item.version == self.version or not _is_shard(store, key):
            return item.view
        whole_entries = self.index[: len(self.index) // ENTRY.size * ENTRY.size]
        entries = list(ENTRY.iter_unpack(whole_entries))
        if entries.count(span) != 1:
            raise Unavailable(f"the shard {key!r} was written while it was read; read it again")
        return self._chunk_now(store, key, entries.index(span))

    def _chunk_now(self, store: Store, key: str, number: int) -> memoryview | None:
        if (shard := store.get(key)) is None:
            return None
        offset, length = ENTRY.unpack_from(shard.view[self.index_span[0] :], number * ENTRY.size)
        if offset == NO_CHUNK:
            raise ChunkGone
        return shard.view[offset : offset + length]


_current: ContextVar[ShardRead | None] = ContextVar("shard_read", default=None)


def read_of_this_task(name: object, span: tuple[int, int | None]) -> ShardRead:
    """A task's first read of a part of a key is that of its index."""
    read = _current.get()
    if read is None or read.name != name or span[0] < 0:
        _current.set(read := ShardRead(name, span))
    return read


def _is_shard(store: Store, key: str) -> bool:
    codecs = metadata_above(store, key).get("codecs", [])
    return any(codec["name"] == "sharding_indexed" for codec in codecs)
