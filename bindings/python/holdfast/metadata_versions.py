"""A Zarr array or group changes the store only if the metadata that it holds is the stored one.

It writes all of its metadata for each change, so a plain put would undo what another has stored
since. A store is not told who calls it, so metadata_hooks.py names the change that each call
belongs to. See journal/zarr-objects.md.
"""

from __future__ import annotations

import json
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import Any, Optional

from ._native import Item
from .chunk_versions import conflict_at
from .errors import Conflict, Error, Lost
from .held_metadata import (
    COPIES,
    Document,
    digest,
    has_same_layout,
    name_of_document,
    parsed,
    stored_attributes,
)
from .store_calls import StoreCalls

Erasure = Callable[[], None]
Items = dict[str, Optional[Item]]  # By the names of a node's documents. A lost one is left out.
_HAVE_COPIES = ("zarr.json", ".zmetadata")
_BESIDE = {".zarray": [".zattrs"], ".zgroup": [".zattrs", ".zmetadata"]}


class Change:
    """That of a call which comes from no array or group. A `source` tells stores apart."""

    must_consolidate = False  # The store has left out a group's copies of its members.
    accepts_losses = True  # Of a group's members, to a reset.
    erasures: list[Erasure] | None = None  # Where they wait until the metadata is stored.

    def before_get(self, _store: StoreCalls, _source: object, _key: str) -> None:
        pass

    def put(self, store: StoreCalls, _source: object, key: str, value: bytes) -> None:
        store.put(key, value)


class Making(Change):
    """Several programs may make one node, if they agree."""

    def put(self, store: StoreCalls, _source: object, key: str, value: bytes) -> None:
        folder, name = _split(key)
        while True:
            items = _read(store, folder, [name])
            if (item := items.get(name)) is not None:
                if _own_part(item.value) == _own_part(value):
                    return
                # Zarr gives a new member's parents empty attributes.
                is_blank = name == ".zattrs" and parsed(item.value) == {}
                if not is_blank or folder + ".zarray" in store:
                    raise conflict_at(
                        item.version,
                        f"another writer has stored the metadata {key!r}, and that stays; open the "
                        "array or group, or make yours with overwrite=True",
                    )
            if _replace(store, key, value, items):
                return


class Update(Change):
    """Of the attributes or the shape. `read` gives a document as the node's own store does."""

    accepts_losses = False

    def __init__(
        self,
        metadata: Any,
        new_attributes: Callable[[], object],
        read: Callable[[str], Document | None],
    ) -> None:
        self._metadata = metadata
        self._attributes = stored_attributes(metadata)
        self._new_attributes = new_attributes
        self._read_decoded = read
        self._lock = threading.Lock()
        self._checked: dict[object, Items] = {}

    def put(self, store: StoreCalls, source: object, key: str, value: bytes) -> None:
        folder, name = _split(key)
        # Format 2 has a put for each document. One check serves all, so that none or all pass.
        with self._lock:
            while True:
                if (items := self._checked.get((source, folder))) is None:
                    items = self._checked[source, folder] = self._read_and_check(store, folder)
                new = self._to_store(name, items.get(name), value)
                if new is None or _replace(store, key, new, items):
                    return
                del self._checked[source, folder]

    def _read_and_check(self, store: StoreCalls, folder: str) -> Items:
        main = name_of_document(self._metadata)
        items = _read(store, folder, [main, *_BESIDE.get(main, [])])
        if main in items:
            stored = self._document(main, items)
            if stored is None or not has_same_layout(self._metadata, stored):
                raise _refusal(folder + main, items[main])
            if main == "zarr.json":
                self._check_attributes(stored.get("attributes") or {}, folder + main, items[main])
        if items.get(".zattrs") is not None:
            self._check_attributes(
                self._document(".zattrs", items), folder + ".zattrs", items[".zattrs"]
            )
        return items

    def _document(self, name: str, items: Items) -> Document | None:
        if (item := items[name]) is None:
            return None
        document = parsed(item.value)
        return self._read_decoded(name) if document is None else document

    def _check_attributes(self, stored: object, key: str, item: Item | None) -> None:
        """Writers may all store the same."""
        if digest(stored) not in (self._attributes, digest(self._new_attributes())):
            raise _refusal(key, item)

    def _to_store(self, name: str, item: Item | None, value: bytes) -> bytes | None:
        stored = None if item is None else parsed(item.value)
        if name not in _HAVE_COPIES:
            return None if stored is not None and digest(stored) == digest(parsed(value)) else value
        # To drop a group's copies of its members loses nothing, as readers then list the members.
        if not getattr(self._metadata, COPIES, None):
            return value
        new = parsed(value)
        if stored is not None and new is not None and _copies(stored) == _copies(new):
            return value
        self.must_consolidate = True  # Either writer's copies may be outdated.
        if name == ".zmetadata":
            return None
        if stored is None or new is None:
            return value
        return json.dumps({**new, COPIES: stored.get(COPIES)}).encode()


class Removal(Change):
    """Of a member. It changes only its group's copies, so those are made afresh."""

    accepts_losses = False

    def put(self, _store: StoreCalls, _source: object, _key: str, _value: bytes) -> None:
        self.must_consolidate = True


class Consolidation(Change):
    """Replaces only the copies that were there before it listed the members.

    Versions decide, as the same copies may have been stored again while a member was absent.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._groups: dict[object, str] = {}
        self._before: dict[tuple[object, str], Items] = {}

    def before_get(self, store: StoreCalls, source: object, key: str) -> None:
        with self._lock:
            if source not in self._groups:  # Its first get is of the group.
                self._groups[source] = folder = _split(key)[0]
                self._before[source, folder] = _read(store, folder, [*_HAVE_COPIES])

    def put(self, store: StoreCalls, source: object, key: str, value: bytes) -> None:
        folder, name = _split(key)
        if name not in _HAVE_COPIES:  # They are as it has read them.
            return
        before = self._before.get((source, folder))
        is_group = name == "zarr.json" or folder + ".zgroup" in store
        if before is None or not is_group or not _replace(store, key, value, before):
            self._before[source, folder] = _read(store, folder, [*_HAVE_COPIES])
            self.must_consolidate = True


_in_use: ContextVar[Change] = ContextVar("change_in_use")


def change_in_use() -> Change:
    return _in_use.get(Change())


@contextmanager
def changing(change: Change) -> Iterator[None]:
    token = _in_use.set(change)
    try:
        yield
    finally:
        with suppress(ValueError):  # An unfinished coroutine is collected in another context.
            _in_use.reset(token)


def _split(key: str) -> tuple[str, str]:
    folder, slash, name = key.rpartition("/")
    return folder + slash, name


def _read(store: StoreCalls, folder: str, names: list[str]) -> Items:
    items: Items = {}
    for name, item in zip(names, store.get_many([folder + name for name in names])):
        if not isinstance(item, Error):
            items[name] = item
        elif not isinstance(item, Lost):
            raise item
    return items


def _replace(store: StoreCalls, key: str, value: bytes, items: Items) -> bool:
    """False if the document has changed since `items` were read."""
    if (name := _split(key)[1]) not in items:
        store.put(key, value)
        return True
    item = items[name]
    with suppress(Conflict):
        store.put_if(key, value, 0 if item is None else item.version)
        return True
    return False


def _refusal(key: str, stored: Item | None) -> Conflict:
    return conflict_at(
        0 if stored is None else stored.version,
        f"another writer changed the metadata {key!r} after this array or group was opened, and "
        f"{'it stays deleted' if stored is None else 'that change stays'}; open the array or "
        "group again, with use_consolidated=False, and repeat your change",
    )


def _own_part(text: bytes) -> bytes:
    if (document := parsed(text)) is None:
        return text
    return digest({name: each for name, each in document.items() if name != COPIES})


def _copies(document: Document) -> bytes:
    """Of zarr.json or .zmetadata."""
    copies = document.get(COPIES) or document
    return digest({k: v for k, v in copies.get("metadata", {}).items() if k != ".zattrs"})
