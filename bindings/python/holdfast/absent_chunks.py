"""Tells a Zarr chunk that is absent by design from one that `recover --reset-lost` may have erased.

After a reset, making an array or deleting a chunk leaves a mark below its key. Any other absent
chunk is taken for lost. Likewise a group may lack members, unless its metadata has been written
since. A job that has had no reset stores no marks.
"""

from __future__ import annotations

import json
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from . import _native
from .errors import Error, Lost
from .store_calls import StoreCalls

MARK = "/.holdfast-whole"
METADATA = {"zarr.json", ".zarray", ".zgroup", ".zattrs", ".zmetadata"}
OF_GROUPS = {"zarr.json", ".zgroup"}


def is_metadata(key: str) -> bool:
    return _name_in(key) in METADATA


def names_in(store: StoreCalls, folder: str) -> set[str]:
    """Those of one level, without the marks, nor the folders that only a mark in them makes."""
    listed = {key for key in store.scan_level(folder) if not key.endswith(MARK)}
    folders = [key for key in listed if key.endswith("/") and key != folder]
    for key, mark in zip(folders, store.get_many([key[:-1] + MARK for key in folders])):
        if mark is not None and all(each.endswith(MARK) for each in store.scan_level(key)):
            listed.remove(key)
    return {key[len(folder) :].removesuffix("/") for key in listed}


def check_not_lost(store: StoreCalls, key: str) -> None:
    """For a key that a get has just missed."""
    folder, _, name = key.rpartition("/")
    if name in METADATA - {".zattrs"}:
        return
    store.stat(key)  # Brings the handle's view up to that of the key's holders.
    if not _was_reset_since(store, 0):
        return
    if _is_marked(store, key):
        return
    if name != ".zattrs":
        raise Lost(
            f"the chunk {key!r} is absent, and `recover --reset-lost` may have erased it; "
            "write all of it again, if only with the fill value"
        )
    # Zarr writes them even if empty, and without a scale_factor the values are other ones.
    is_of_old_group = (group := f"{folder}/.zgroup") in store and not _is_marked(store, group)
    if is_of_old_group or f"{folder}/.zarray" in store:
        raise Lost(
            f"the attributes {key!r} are absent, and `recover --reset-lost` may have erased them; "
            "put that key again, if only as {}"
        )


def are_lost_attributes(store: StoreCalls, key: str) -> bool:
    try:
        if _name_in(key) == ".zattrs" and key not in store:
            check_not_lost(store, key)
    except Lost:
        return True
    return False


def check_members(store: StoreCalls, key: str) -> None:
    """For the metadata of a group that has just been listed."""
    if not _was_reset_since(store, 0):
        return
    mark, metadata = store.get(key + MARK), store.get(key)
    if metadata is None or _describes_array(metadata.value):
        return
    if mark is None or _was_reset_since(store, int(mark.value)):
        raise Lost(
            f"`recover --reset-lost` may have erased members of the group {key!r}; open them by "
            "name, or accept those that are left with zarr.open_group(...).update_attributes({})"
        )


@contextmanager
def noting_group(store: StoreCalls, key: str, value: Any) -> Iterator[None]:
    """Around a put. Making a group again accepts no loss, but writing one that is there does."""
    is_group = _name_in(key) in OF_GROUPS and not _describes_array(value)
    is_remade = is_group and _last_reset_if_absent(store, key) and _has_old_arrays(store, key)
    yield
    if is_group and not is_remade and (now := _last_reset(store)):
        store.put(key + MARK, b"%d" % now)


def _has_old_arrays(store: StoreCalls, group: str) -> bool:
    """A new array has its mark before its chunks."""
    keys = store.scan(group.rpartition("/")[0] + "/")
    chunks = (key for key in keys if not is_metadata(key) and not key.endswith(MARK))
    return not all(_is_marked(store, key) for key in chunks)


def _is_marked(store: StoreCalls, key: str) -> bool:
    return any(not _was_reset_since(store, int(mark)) for mark in _along(store, key, MARK))


def metadata_above(store: StoreCalls, key: str) -> dict[str, Any]:
    """Of the chunk's array, in either format. Empty if there is none."""
    found = [*filter(_describes_array, _along(store, key, "/zarr.json")[-1:])]
    found = found or _along(store, key, "/.zarray")
    return dict(json.loads(found[-1])) if found else {}


def note_deleted(store: StoreCalls, key: str) -> None:
    if not is_metadata(key) and (now := _last_reset_if_absent(store, key)):
        store.put(key + MARK, b"%d" % now)


def note_if_new_array(store: StoreCalls, key: str, value: Any) -> None:
    """Before a put. An array that still has chunks is an old one, whose metadata was lost."""
    folder, _, name = key.rpartition("/")
    if name != ".zarray" and not (name == "zarr.json" and _describes_array(value)):
        return
    now = _last_reset_if_absent(store, key)
    if now and all(is_metadata(left) for left in store.scan(folder + "/")):
        store.put(folder + MARK, b"%d" % now)


def _last_reset_if_absent(store: StoreCalls, key: str) -> int:
    return _last_reset(store) if store.stat(key) is None else 0


def _last_reset(store: StoreCalls) -> int:
    return _native.was_reset_since(store._capsule, 0)[1]


def _along(store: StoreCalls, key: str, suffix: str) -> list[bytes]:
    """The values at that suffix of the key and of its folders, outermost first."""
    names = key.split("/")
    values = []
    for item in store.get_many(["/".join(names[: n + 1]) + suffix for n in range(len(names))]):
        if isinstance(item, Error):
            raise item
        if item is not None:
            values.append(item.value)
    return values


def _was_reset_since(store: StoreCalls, mark: int) -> bool:
    return _native.was_reset_since(store._capsule, mark)[0]


def _name_in(key: str) -> str:
    return key.rpartition("/")[2]


def _describes_array(metadata: Any) -> bool:
    try:
        return bool(json.loads(bytes(metadata))["node_type"] == "array")
    except (ValueError, KeyError, TypeError):
        return False
