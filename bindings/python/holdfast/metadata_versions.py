"""A Zarr store replaces only metadata that it has read or written itself.

An array or group keeps the metadata that it was opened with, and writes all of it for each change.
A plain put would undo the attributes or the shape that another program has stored since.
See journal/zarr-versions.md.
"""

from __future__ import annotations

import json
import threading
from contextlib import suppress
from hashlib import blake2b
from typing import Any, NamedTuple

from ._native import Item
from .chunk_versions import conflict_with
from .errors import Conflict, Lost
from .store_calls import StoreCalls

# Consolidated metadata may spell the other fields of a member differently.
_MAIN_FIELDS = ("shape", "attributes", "data_type", "dtype", "chunk_grid", "chunks")


class _Seen(NamedTuple):
    digest: bytes
    shape: object = None
    version: int = 0


class MetadataVersions:
    """A pickled copy knows what the original did, like the arrays that travel with it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._direct: dict[str, _Seen] = {}
        self._consolidated: dict[str, _Seen] = {}  # Read in a group's copy, since the direct one.

    def __getstate__(self) -> tuple[dict[str, _Seen], dict[str, _Seen]]:
        with self._lock:
            return self._direct.copy(), self._consolidated.copy()

    def __setstate__(self, state: tuple[dict[str, _Seen], dict[str, _Seen]]) -> None:
        self._lock = threading.Lock()
        self._direct, self._consolidated = state

    def note_read(self, store: StoreCalls, key: str, item: Item | None) -> None:
        if item is None:
            self._note(key, None, 0)
            folder, _, name = key.rpartition("/")
            # Format 2 makes an array or group without looking for its attributes.
            if name in (".zarray", ".zgroup"):
                with self._lock:
                    self._direct.setdefault(folder + "/.zattrs", _Seen(_digest(None)))
            return
        document = _parsed(item.value)
        self._note(key, document, item.version)
        members = {name: _main_part(name, each) for name, each in _members(key, document).items()}
        with self._lock:
            self._consolidated.update(members)
        # Format 2 consolidates a group without reading the result of the last time.
        if key.endswith("/.zgroup"):
            with suppress(Lost):
                last = store.get(beside := key.removesuffix(".zgroup") + ".zmetadata")
                self._note(beside, last and _parsed(last.value), last.version if last else 0)

    def note_written(self, key: str, value: bytes, version: int) -> None:
        self._note(key, _parsed(value), version)

    def put(self, store: StoreCalls, key: str, value: bytes) -> None:
        document = _parsed(value)
        while True:
            try:
                item = store.get(key)
            except Lost:
                return self._note(key, document, store.put(key, value))
            if item is not None and not self._may_replace(key, _parsed(item.value), document):
                raise conflict_with(
                    item,
                    f"another writer changed the metadata {key!r} after this store read it, and "
                    "that change stays; open the array or group again, with "
                    "use_consolidated=False, and repeat your change",
                )
            with suppress(Conflict):
                version = store.put_if(key, value, 0 if item is None else item.version)
                return self._note(key, document, version)

    def _may_replace(self, key: str, stored: Any, new: Any) -> bool:
        with self._lock:
            direct, consolidated = self._direct.get(key), self._consolidated.get(key)
        if direct is None and consolidated is None:
            return True  # The new document is not made from an old one.
        if direct and direct.digest == _digest(stored):
            return True
        # To drop a group's copies of its members loses nothing, as readers then list the members.
        drops_copies = not _field(new, "consolidated_metadata")
        if direct and drops_copies and direct.digest == _digest(_unconsolidated(stored)):
            return True
        if consolidated == _main_part(key, stored):
            return True
        # Writers may all store the same, but for a new shape: two appends would fill the same rows.
        shapes = [seen.shape for seen in (direct, consolidated) if seen and seen.shape is not None]
        return _digest(new) == _digest(stored) and all(each == _shape(key, new) for each in shapes)

    def _note(self, key: str, document: Any, version: int) -> None:
        seen = _Seen(_digest(document), _shape(key, document), version)
        with self._lock:
            if version >= self._direct.get(key, seen).version:  # Threads return in any order.
                self._direct[key] = seen
                self._consolidated.pop(key, None)


def _parsed(text: bytes) -> Any:
    try:
        document = json.loads(text)
    except ValueError:
        return text.hex()
    return document if _field(document, "consolidated_metadata") else _unconsolidated(document)


def _unconsolidated(document: Any) -> Any:
    if not isinstance(document, dict):
        return document
    return {name: each for name, each in document.items() if name != "consolidated_metadata"}


def _digest(document: Any) -> bytes:
    return blake2b(json.dumps(document, sort_keys=True).encode(), digest_size=16).digest()


def _field(document: Any, name: str) -> Any:
    return document.get(name) if isinstance(document, dict) else None


def _shape(key: str, document: Any) -> object:
    return None if key.endswith("/.zattrs") else _field(document, "shape")


def _main_part(key: str, document: Any) -> _Seen:
    if not key.endswith("/.zattrs"):
        document = {name: _field(document, name) or None for name in _MAIN_FIELDS}
    return _Seen(_digest(document), _shape(key, document))


def _members(key: str, document: Any) -> dict[str, Any]:
    """The documents of which a group's consolidated metadata has copies, by their own keys."""
    folder, _, name = key.rpartition("/")
    if name == "zarr.json":
        copies, ending = _field(_field(document, "consolidated_metadata"), "metadata"), "/zarr.json"
    elif name == ".zmetadata":
        copies, ending = _field(document, "metadata"), ""
    else:
        return {}
    if not isinstance(copies, dict):
        return {}
    return {f"{folder}/{path}{ending}": copy for path, copy in copies.items()}
