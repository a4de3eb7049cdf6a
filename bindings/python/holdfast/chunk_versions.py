"""A Zarr write replaces only the version of each chunk that was there when the write began.

Zarr changes part of a chunk by a get and a set, and its writes may outlive their caller. With plain
puts, either would undo what another writer has stored since. See journal/zarr-versions.md.
"""

from __future__ import annotations

import re
from collections.abc import Iterable
from concurrent.futures import Future
from contextlib import suppress
from functools import cached_property
from typing import Any

from .absent_chunks import metadata_above
from .calls import Buffer, Call
from .chunk_values import Chunk, read_chunk, write_chunk
from .errors import Conflict, Error, Lost
from .store_calls import StoreCalls

KEYS_AT_ONCE = 4096
_CHUNK_NAME = re.compile(r"(?<![^/])(c|(c[/.])?\d+([/.]\d+)*)$")


def name_of(path: str) -> str:
    """The part of a chunk's path that follows its array's, such as "c/0/1" or "0.1"."""
    found = _CHUNK_NAME.search(path)
    return found[0] if found else path


class ChunkVersions:
    """Those of one write. A `source` tells apart the stores that it reaches."""

    def __init__(self, paths: Iterable[str]) -> None:
        self._paths = [*paths]
        self._at_start: dict[tuple[object, str], int] = {}
        self._last_read: dict[tuple[object, str], int] = {}
        self._folders: dict[tuple[object, str], Future[None]] = {}
        self._metadata: dict[tuple[object, str], dict[str, Any]] = {}

    @cached_property
    def _names(self) -> set[str]:
        return {*map(name_of, self._paths)}

    @cached_property
    def _name_lengths(self) -> list[int]:
        return sorted({*map(len, self._names)}, reverse=True)

    def name_in(self, key: str) -> str | None:
        """Of the write's chunk that has this key. A program's own store may change its folder."""
        for length in self._name_lengths:
            if key[-length:] in self._names and not key[:-length][-1:].isdigit():
                return key[-length:]
        return None

    def begin(self, store: StoreCalls, source: object, key: str) -> None:
        """Reads the versions of all chunks, once, from the folder of the one with this key."""
        if (name := self.name_in(key)) is None:
            return
        folder, mine = key.removesuffix(name), Future[None]()
        if (reading := self._folders.setdefault((source, folder), mine)) is mine:
            try:
                self._read_versions(store, source, [folder + each for each in self._names])
                mine.set_result(None)
            except BaseException as error:
                mine.set_exception(error)
        reading.result()

    def _read_versions(self, store: StoreCalls, source: object, keys: list[str]) -> None:
        for first in range(0, len(keys), KEYS_AT_ONCE):
            some = keys[first : first + KEYS_AT_ONCE]
            for key, item in zip(some, store.batch(Call.get_range(key, 0, 0) for key in some)):
                if isinstance(item, Lost):  # Its own get or put will say so, if that matters.
                    continue
                if isinstance(item, Error):
                    raise item
                self._at_start.setdefault((source, key), 0 if item is None else item.version)

    def before_get(self, store: StoreCalls, source: object, key: str) -> None:
        if len(self._paths) > 1:  # Otherwise the get itself gives the only version.
            self.begin(store, source, key)

    def note_read(self, source: object, key: str, version: int) -> None:
        self._last_read[source, key] = version
        if self.name_in(key) is not None:
            self._at_start.setdefault((source, key), version)

    def unread_version(self, store: StoreCalls, source: object, key: str) -> int:
        """Of a chunk that the write replaces without having got it. Otherwise 0."""
        if (source, key) in self._last_read:
            return 0
        self.begin(store, source, key)
        return self._at_start.get((source, key), 0)

    def metadata_of(self, store: StoreCalls, source: object, key: str) -> dict[str, Any]:
        """Of the chunk's array. Read after the versions, it covers every row that they have."""
        folder = source, key.removesuffix(self.name_in(key) or "")
        if folder not in self._metadata:
            with suppress(Lost, ValueError):  # A program's own store may encode it.
                self._metadata[folder] = metadata_above(store, key)
        return self._metadata.get(folder, {})

    def replace(self, store: StoreCalls, source: object, key: str, value: Buffer | None) -> None:
        """Puts the value, or erases the key for None."""
        place = source, key
        if place not in self._at_start:
            self.begin(store, source, key)
        versions = {each[place] for each in (self._at_start, self._last_read) if place in each}
        # If the two differ, the chunk may be absent again, and version 0 would match.
        if len(versions) < 2:
            with suppress(Conflict):
                written = write_chunk(store, key, value, *versions)
                self._last_read.pop(place, None)
                if place in self._at_start:
                    self._at_start[place] = written
                return
        if not _is_value(item := read_chunk(store, key), value):
            raise conflict_at(
                0 if item is None else item.version,
                f"another writer changed the chunk {key!r} after this write began, and the chunk "
                "keeps that value; give each writer whole chunks or shards of its own, or repeat "
                "the write",
            )


def conflict_at(version: int, message: str) -> Conflict:
    conflict = Conflict(message)
    conflict.version = version
    return conflict


def _is_value(item: Chunk | None, value: Buffer | None) -> bool:
    """Writers that all store the same do not conflict, as when Dask runs a task twice."""
    if item is None or value is None:
        return item is None and value is None
    return bytes(item.view) == bytes(value)
