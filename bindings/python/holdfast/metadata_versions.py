"""A Zarr store replaces only metadata that it has read or written itself.

An array or group keeps the metadata that it was opened with, and writes all of it for each change.
A plain put would undo the attributes or the shape that another program has stored since.
See journal/zarr-versions.md.
"""

from __future__ import annotations

import json
from contextlib import suppress
from hashlib import blake2b
from typing import Any

import zarr.core.metadata

from ._native import Item
from .chunk_versions import conflict_at
from .errors import Conflict, Lost
from .seen_metadata import Known, Seen, SeenMetadata
from .store_calls import StoreCalls

# Consolidated metadata may spell the other fields of a member differently.
_MAIN_FIELDS = ("shape", "attributes", "data_type", "dtype", "chunk_grid", "chunks")
# Newer Zarr reads each parent of a new member, to check that it is no array.
_ZARR_READS_PARENTS = hasattr(getattr(zarr.core.metadata, "io", None), "ensure_no_existing_node")


class ConsolidatedMeanwhile(Conflict):
    """Only the group's copies of its members differ, so consolidating it again settles that."""


class MetadataVersions:
    def __init__(self) -> None:
        self._seen = SeenMetadata()

    def get(self, store: StoreCalls, key: str) -> Item | None:
        known = self._seen.of(key)
        if (item := store.get(key)) is None:
            self._note_absent(key, known)
            return None
        self._note_read(key, _parsed(item.value), item.version)
        # Format 2 consolidates a group without reading the result of the last time.
        if key.endswith("/.zgroup"):
            with suppress(Lost):
                last = store.get(beside := key.removesuffix(".zgroup") + ".zmetadata")
                self._note(beside, last and _parsed(last.value), last.version if last else 0)
        return item

    def exists(self, store: StoreCalls, key: str) -> bool:
        known = self._seen.of(key)
        if not (is_there := key in store):
            self._note_absent(key, known)
        return is_there

    def put_if_absent(self, store: StoreCalls, key: str, value: bytes) -> None:
        """Zarr does this for each parent of a new member."""
        try:
            self._note(key, _parsed(value), store.put_if(key, value, 0))
        except Conflict:
            if _ZARR_READS_PARENTS:  # That read opened no group.
                self._seen.forget_last_read(key)
            raise

    def put(self, store: StoreCalls, key: str, value: bytes) -> None:
        document = _parsed(value)
        while True:
            try:
                item = store.get(key)
            except Lost:
                return self._note(key, document, store.put(key, value))
            if item is not None and not self._may_replace(key, _parsed(item.value), document):
                raise _refusal(key, item, document)
            if item is not None and key.endswith("/.zarray"):
                self._check_resize(store, key, _parsed(item.value), document)
            with suppress(Conflict):
                version = store.put_if(key, value, 0 if item is None else item.version)
                return self._note(key, document, version)

    def _check_resize(self, store: StoreCalls, key: str, stored: Any, new: Any) -> None:
        """Format 2 also puts the attributes. If only they failed, an append would leave a gap."""
        if _shape(key, stored) == _shape(key, new):
            return
        with suppress(Lost):
            item = store.get(beside := key.removesuffix(".zarray") + ".zattrs")
            if item is not None and self._is_outdated(beside, _parsed(item.value)):
                raise _refusal(beside, item, None)

    def _is_outdated(self, key: str, stored: Any) -> bool:
        direct, consolidated = self._seen.of(key)
        if direct is None and consolidated is None:
            return False  # No new document is made from an old one.
        is_direct = direct is not None and direct.digest == _digest(stored)
        return not is_direct and consolidated != _main_part(key, stored)

    def _may_replace(self, key: str, stored: Any, new: Any) -> bool:
        direct, consolidated = self._seen.of(key)
        if not self._is_outdated(key, stored):
            return True
        # To drop a group's copies of its members loses nothing, as readers then list the members.
        if not _has_copies(key, new):
            stored = _own_part(key, stored)
            if direct and direct.own_digest == _digest(stored):
                return True
        # Writers may all store the same, but for a new shape: two appends would fill the same rows.
        shapes = [seen.shape for seen in (direct, consolidated) if seen and seen.shape is not None]
        return _digest(new) == _digest(stored) and all(each == _shape(key, new) for each in shapes)

    def _note_absent(self, key: str, before: Known) -> None:
        folder, _, name = key.rpartition("/")
        # Absent attributes are empty ones, as format 2 makes an array or group with two puts.
        self._seen.note_instead_of(before, key, _seen(key, {} if name == ".zattrs" else None, 0))
        # Format 2 looks only for these before it makes one.
        if name in (".zarray", ".zgroup"):
            self._seen.note_instead_of(Known(), beside := folder + "/.zattrs", _seen(beside, {}, 0))

    def _note_read(self, key: str, document: Any, version: int) -> None:
        copies = {name: _main_part(name, each) for name, each in _members(key, document).items()}
        is_group = key.endswith("/zarr.json") and _field(document, "node_type") == "group"
        note = self._seen.note_group if is_group else self._seen.note
        note(key, _seen(key, document, version), copies)

    def _note(self, key: str, document: Any, version: int) -> None:
        self._seen.note(key, _seen(key, document, version), {})


def _refusal(key: str, stored: Item, new: Any) -> Conflict:
    message = (
        f"another writer changed the metadata {key!r} after this store read it, and that change "
        "stays; open the array or group again, with use_consolidated=False, and repeat your change"
    )
    own_digests = {_digest(_own_part(key, each)) for each in (_parsed(stored.value), new)}
    is_copies = _has_copies(key, new) and len(own_digests) == 1
    return conflict_at(stored.version, message, ConsolidatedMeanwhile if is_copies else Conflict)


def _seen(key: str, document: Any, version: int) -> Seen:
    own_digest = _digest(_own_part(key, document))
    return Seen(_digest(document), _shape(key, document), version, own_digest)


def _has_copies(key: str, document: Any) -> bool:
    if key.endswith("/zarr.json"):
        return bool(_field(document, "consolidated_metadata"))
    return key.endswith("/.zmetadata")


def _own_part(key: str, document: Any) -> Any:
    if key.endswith("/.zmetadata"):
        return _field(_field(document, "metadata"), ".zattrs")
    return _unconsolidated(document) if key.endswith("/zarr.json") else document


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


def _main_part(key: str, document: Any) -> Seen:
    if not key.endswith("/.zattrs"):
        document = {name: _field(document, name) or None for name in _MAIN_FIELDS}
    return Seen(_digest(document), _shape(key, document))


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
