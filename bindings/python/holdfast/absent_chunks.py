"""Tells a Zarr chunk that is absent by design from one that `recover --reset-lost` may have erased.

After a reset, making an array or deleting a chunk leaves a mark below its key. Any other absent
chunk is taken for lost. A job that has had no reset stores no marks.
"""

from __future__ import annotations

import json
from typing import Any

from . import _native
from .errors import Error, Lost
from .store import Store

MARK = "/.holdfast-whole"
METADATA = {"zarr.json", ".zarray", ".zgroup", ".zattrs", ".zmetadata"}


def check_not_lost(store: Store, key: str) -> None:
    """For a key that a get has just missed."""
    if _name_in(key) in METADATA:
        return
    store.stat(key)  # Brings the handle's view up to that of the key's holders.
    if not _was_reset_since(store, 0):
        return
    names = key.split("/")
    for mark in store.get_many(["/".join(names[: n + 1]) + MARK for n in range(len(names))]):
        if isinstance(mark, Error):
            raise mark
        if mark is not None and not _was_reset_since(store, int(mark.value)):
            return
    raise Lost(
        f"the chunk {key!r} is absent, and `recover --reset-lost` may have erased it; "
        "write all of it again, if only with the fill value"
    )


def note_deleted(store: Store, key: str) -> None:
    if _name_in(key) not in METADATA:
        _mark_if_absent(store, key, key)


def note_if_new_array(store: Store, key: str, value: Any) -> None:
    """Before a put."""
    if _name_in(key) == ".zarray" or (_name_in(key) == "zarr.json" and _describes_array(value)):
        _mark_if_absent(store, key, key.rpartition("/")[0])


def _mark_if_absent(store: Store, key: str, place: str) -> None:
    if store.stat(key) is None:
        was_reset, now = _native.was_reset_since(store._capsule, 0)
        if was_reset:
            store.put(place + MARK, b"%d" % now)


def _was_reset_since(store: Store, mark: int) -> bool:
    return _native.was_reset_since(store._capsule, mark)[0]


def _name_in(key: str) -> str:
    return key.rpartition("/")[2]


def _describes_array(metadata: Any) -> bool:
    try:
        return bool(json.loads(bytes(metadata))["node_type"] == "array")
    except (ValueError, KeyError, TypeError):
        return False
