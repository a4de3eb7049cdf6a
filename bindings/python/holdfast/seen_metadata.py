"""What a Zarr store has seen of each metadata document. A read of a group can be taken back."""

from __future__ import annotations

import pickle
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import NamedTuple

_MOST_KEPT = 32  # For each key. It bounds the memory of a store that polls.


class Seen(NamedTuple):
    digest: bytes
    shape: object = None
    version: int = 0
    own_digest: bytes = b""  # Without a group's copies of its members.


class Known(NamedTuple):
    direct: Seen | None = None
    copy: Seen | None = None  # Read in a group's consolidated metadata, since the direct one.


@dataclass
class _Reads:
    """Consecutive reads of one group that gave the same document."""

    digest: bytes
    count: int = 1


class _Entry(NamedTuple):
    known: Known
    reads: _Reads | None = None

    @property
    def stands(self) -> bool:
        return self.reads is None or self.reads.count > 0


class SeenMetadata:
    """A pickled copy knows what the original did, like the arrays that travel with it.

    Dask pickles and loads a store for each of its arrays, so the bytes are kept until a change,
    and decoded only when needed.
    """

    def __init__(self, pickled: bytes = b"") -> None:
        self._lock = threading.RLock()
        self._pickled = pickled
        self._decoded: dict[str, list[_Entry]] | None = None
        self._reads: dict[str, list[_Reads]] = {}

    def __reduce__(self) -> tuple[object, ...]:
        with self._lock:
            if not self._pickled:
                self._pickled = pickle.dumps({key: self.of(key) for key in self._entries})
            return SeenMetadata, (self._pickled,)

    @property
    def _entries(self) -> dict[str, list[_Entry]]:
        if self._decoded is None:
            known = pickle.loads(self._pickled) if self._pickled else {}
            self._decoded = {key: [_Entry(each)] for key, each in known.items()}
        return self._decoded

    @contextmanager
    def _changing(self) -> Iterator[None]:
        with self._lock:
            yield
            if self._decoded is not None:
                self._pickled = b""

    def of(self, key: str) -> Known:
        copy = None
        with self._lock:
            for entry in reversed(self._entries.get(key, [])):
                if entry.stands:
                    copy = copy or entry.known.copy
                    if entry.known.direct:
                        return Known(entry.known.direct, copy)
        return Known(None, copy)

    def note(self, key: str, seen: Seen, copies: dict[str, Seen]) -> None:
        with self._changing():
            self._note(key, seen, copies, None)

    def note_instead_of(self, before: Known, key: str, seen: Seen) -> None:
        """For a miss. It has no version, so it counts only if no thread has seen more since."""
        with self._changing():
            if self.of(key) == before:
                self._entries[key] = [_Entry(Known(seen))]

    def note_group(self, key: str, seen: Seen, copies: dict[str, Seen]) -> None:
        with self._changing():
            reads, direct = self._reads.setdefault(key, []), self.of(key).direct
            if reads and direct and reads[-1].digest == direct.digest == seen.digest:
                reads[-1].count += 1
            else:
                reads[:] = [*reads, _Reads(seen.digest)][-_MOST_KEPT:]
                self._note(key, seen, copies, reads[-1])

    def forget_last_read(self, key: str) -> None:
        with self._changing():
            if reads := self._reads.get(key):
                reads[-1].count -= 1
                if reads[-1].count == 0:
                    reads.pop()

    def _note(self, key: str, seen: Seen, copies: dict[str, Seen], reads: _Reads | None) -> None:
        if seen.version >= (self.of(key).direct or seen).version:  # Threads return in any order.
            self._add(key, _Entry(Known(seen), reads))
        for member, copy in copies.items():
            self._add(member, _Entry(Known(copy=copy), reads))

    def _add(self, key: str, entry: _Entry) -> None:
        if entry.known.direct and entry.reads is None:
            self._entries[key] = [entry]
            return
        entries = [each for each in self._entries.get(key, []) if each.stands]
        if len(entries) >= _MOST_KEPT:
            entries = [_Entry(self.of(key))]
        self._entries[key] = [*entries, entry]
