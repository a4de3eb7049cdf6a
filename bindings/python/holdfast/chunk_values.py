"""A Zarr chunk is one plain value. One that is too large for that is an array of bytes instead.

Either way it has one version, appears all at once, and is freed with its key.
"""

from __future__ import annotations

from contextlib import suppress
from typing import NamedTuple

import numpy

from . import _native
from .arrays import described
from .calls import Buffer
from .errors import InvalidArgument, Unavailable
from .store_calls import StoreCalls

MOST_PLAIN_BYTES = 64 << 20
MOST_HEAD_BYTES = 128  # Of the value that stands for such an array.
MOST_READS = 32


class Chunk(NamedTuple):
    view: memoryview
    version: int


def write_chunk(
    store: StoreCalls, key: str, value: Buffer | None, version: int | None = None
) -> int:
    """Replaces that version, or any for None. Returns the new one, which is 0 after an erase."""
    if value is None:
        store.erase(key) if version is None else store.erase_if(key, version)
        return 0
    if memoryview(value).nbytes > MOST_PLAIN_BYTES:
        data = numpy.ascontiguousarray(memoryview(value)).reshape(-1).view("u1")
        return _native.put_in_chunks(store._capsule, key, described(data), version)
    return store.put(key, value) if version is None else store.put_if(key, value, version)


def read_chunk(
    store: StoreCalls, key: str, offset: int = 0, size: int | None = None
) -> Chunk | None:
    """Like `get_range`. An array is read between two stats, as its read gives no version."""
    with suppress(InvalidArgument):  # An array in chunks has no byte ranges.
        chunk = _read_plain(store, key, offset, size)
        if chunk is None or not _is_head(chunk.view):
            return chunk
    found = store.stat(key)
    for _ in range(MOST_READS):
        if found is None:
            return None
        chunk, refusal = None, None
        read = _read_array if found.shape and found.size > MOST_PLAIN_BYTES else _read_plain
        try:
            chunk = read(store, key, offset, size)
        except InvalidArgument as error:  # The chunk may have been replaced by the other kind.
            refusal = error
        before, found = found, store.stat(key)
        if found == before:
            if refusal is not None:
                raise refusal
            return chunk and Chunk(chunk.view, before.version)
    raise Unavailable(
        f"the chunk {key!r} was replaced {MOST_READS} times while it was read; repeat the call"
    )


def _is_head(view: memoryview) -> bool:
    return len(view) <= MOST_HEAD_BYTES and _native.names_chunks(bytes(view))


def _read_plain(store: StoreCalls, key: str, offset: int, size: int | None) -> Chunk | None:
    item = store.get(key) if offset == 0 and size is None else store.get_range(key, offset, size)
    return None if item is None else Chunk(item.view, item.version)


def _read_array(store: StoreCalls, key: str, offset: int, size: int | None) -> Chunk | None:
    end = None if size is None or offset < 0 else offset + size
    array = store.get_array(key, slice(offset, end), dtype="u1")
    return None if array is None else Chunk(memoryview(array[:size]), 0)
