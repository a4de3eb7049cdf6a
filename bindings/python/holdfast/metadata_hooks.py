"""Wraps the functions of Zarr that store metadata, and names their change to Holdfast's store.

Other stores ignore that name, so nothing changes for them.
"""

from __future__ import annotations

import asyncio
import threading
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

from zarr.api import asynchronous as api
from zarr.core import array, group
from zarr.core.array import AsyncArray
from zarr.core.group import AsyncGroup, Group

from .chunk_pipeline import map_in_turns
from .daemons import in_daemon
from .errors import InvalidArgument
from .held_metadata import Document, digest, note_attributes_as_stored, parsed, stored_attributes
from .metadata_versions import (
    Change,
    Consolidation,
    Erasure,
    Making,
    Removal,
    Update,
    change_in_use,
    changing,
)
from .wrapping import Method, wrap_function, wrap_method


def install() -> None:
    """It fails if Zarr lacks one of these names, as its writes would then go unchecked."""
    for node in AsyncArray, AsyncGroup:
        wrap_method(node, "__init__", _noting_attributes)
        wrap_method(node, "_save_metadata", _saving)
        wrap_method(node, "update_attributes", _updating_attributes)
    wrap_method(AsyncArray, "append", _updating)
    wrap_method(AsyncArray, "resize", _resizing)
    wrap_method(AsyncGroup, "delitem", _removing)
    wrap_method(Group, "update_attributes_async", _replacing_attributes)
    wrap_function(api.consolidate_metadata, _consolidating)
    wrap_function(group.create_hierarchy, _making_many)
    if hasattr(array, "save_new_metadata"):  # Older Zarr makes nodes by `_save_metadata`.
        wrap_function(array.save_new_metadata, _making)


def _noting_attributes(method: Method) -> Method:
    def construct(node: Any, *args: Any, **kwargs: Any) -> None:
        method(node, *args, **kwargs)
        stored_attributes(node.metadata)

    return construct


def _making(method: Method) -> Method:
    async def make(*args: Any, **kwargs: Any) -> Any:
        with changing(Making()):
            return await method(*args, **kwargs)

    return make


def _making_many(function: Method) -> Method:
    async def make(*args: Any, **kwargs: Any) -> AsyncIterator[Any]:
        take_next = _making(function(*args, **kwargs).__anext__)
        while True:  # The caller's code runs between the nodes, and is not part of the change.
            try:
                node = await take_next()
            except StopAsyncIteration:
                return
            yield node

    return make


def _saving(method: Method) -> Method:
    """It also serves a `consolidate_metadata` that the program imported before it was wrapped."""

    async def save(node: Any, *args: Any, **kwargs: Any) -> Any:
        if kwargs.get("ensure_parents"):
            return await _making(method)(node, *args, **kwargs)
        is_named = type(change_in_use()) is not Change
        return await (method if is_named else _updating(method))(node, *args, **kwargs)

    return save


def _update_of(node: Any, new_attributes: Callable[[], object] | None = None) -> Update:
    loop, thread = asyncio.get_running_loop(), threading.get_ident()

    def read(name: str) -> Document | None:
        if threading.get_ident() == thread:
            raise InvalidArgument(
                "a store that encodes metadata must call Holdfast's by await or asyncio.to_thread"
            )
        value = asyncio.run_coroutine_threadsafe((node.store_path / name).get(), loop).result()
        return None if value is None else parsed(value.to_bytes())

    return Update(node.metadata, new_attributes or (lambda: node.metadata.attributes), read)


async def _run(change: Change, node: Any, work: Awaitable[Any]) -> Any:
    with changing(change):
        result = await work
    if change.must_consolidate:
        path = node.store_path
        await api.consolidate_metadata(path.store, path.path, node.metadata.zarr_format)
    return result


async def _run_update(change: Change, node: Any, work: Awaitable[Any]) -> Any:
    async def update() -> Any:
        try:
            result = await work
            note_attributes_as_stored(node.metadata)
            return result
        finally:
            stored_attributes(node.metadata)  # An append that fails may have stored its shape.

    return await _run(change, node, update())


def _updating(method: Method) -> Method:
    async def update(node: Any, *args: Any, **kwargs: Any) -> Any:
        return await _run_update(_update_of(node), node, method(node, *args, **kwargs))

    return update


def _updating_attributes(method: Method) -> Method:
    async def update(node: Any, new_attributes: Any) -> Any:
        change = _update_of(node)
        is_same = digest(node.metadata.attributes) == stored_attributes(node.metadata)
        change.accepts_losses = is_same and not new_attributes
        return await _run_update(change, node, method(node, new_attributes))

    return update


def _resizing(method: Method) -> Method:
    """Zarr erases the chunks outside the new shape first, though that may yet be refused."""

    async def resize(node: Any, *args: Any, **kwargs: Any) -> None:
        change = _update_of(node)
        change.erasures = []
        await _run_update(change, node, method(node, *args, **kwargs))
        if change.erasures:
            await map_in_turns(_erase, change.erasures)

    return resize


async def _erase(erasure: Erasure) -> None:
    await in_daemon(erasure)


def _replacing_attributes(method: Method) -> Method:
    async def replace(node: Any, new_attributes: Any) -> Any:
        return await _run(
            _update_of(node, lambda: new_attributes), node, method(node, new_attributes)
        )

    return replace


def _removing(method: Method) -> Method:
    async def remove(node: Any, key: str) -> Any:
        return await _run(Removal(), node, method(node, key))

    return remove


def _consolidating(function: Method) -> Method:
    async def consolidate(*args: Any, **kwargs: Any) -> Any:
        change = Consolidation()
        with changing(change):
            while True:  # This repeats only while other writers succeed.
                change.must_consolidate = False
                consolidated = await function(*args, **kwargs)
                if not change.must_consolidate:
                    return consolidated

    return consolidate
