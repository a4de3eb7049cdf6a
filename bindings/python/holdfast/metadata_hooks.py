"""Wraps the functions of Zarr that store metadata, and names their change to Holdfast's store.

Other stores ignore that name.
"""

from __future__ import annotations

import asyncio
import threading
from collections.abc import AsyncIterator, Awaitable
from concurrent.futures import Future
from contextlib import suppress
from contextvars import ContextVar
from typing import Any

from zarr.api import asynchronous as api
from zarr.core import array, group
from zarr.core.array import AsyncArray
from zarr.core.attributes import Attributes
from zarr.core.group import AsyncGroup, Group

from .chunk_pipeline import map_in_turns
from .daemons import in_daemon
from .errors import InvalidArgument, Lost
from .held_metadata import Document, digest, note_stored_attributes, parsed, stored_attributes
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

_turns: dict[int, Future[None]] = {}  # By the id of each node that is changing.
# Shared by chance, as a node that held a lock could not be pickled.
_attribute_locks = [threading.RLock() for _ in range(61)]
_has_turn: ContextVar[object] = ContextVar("node_whose_turn_it_is")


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
    for name in "__setitem__", "__delitem__", "put":
        wrap_method(Attributes, name, _one_thread_at_a_time)
    wrap_function(api.consolidate_metadata, _consolidating)
    wrap_function(group.create_hierarchy, _making_many)
    if hasattr(array, "save_new_metadata"):  # Older Zarr makes nodes by `_save_metadata`.
        wrap_function(array.save_new_metadata, _making)


def _noting_attributes(method: Method) -> Method:
    def construct(node: Any, *args: Any, **kwargs: Any) -> None:
        method(node, *args, **kwargs)
        stored_attributes(node)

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


def _update_of(node: Any, new_attributes: object) -> Update:
    loop, thread = asyncio.get_running_loop(), threading.get_ident()

    def read(name: str) -> Document | None:
        if threading.get_ident() == thread:
            raise InvalidArgument(
                "a store that encodes metadata must call Holdfast's by await or asyncio.to_thread"
            )
        value = asyncio.run_coroutine_threadsafe((node.store_path / name).get(), loop).result()
        return None if value is None else parsed(value.to_bytes())

    return Update(node, digest(new_attributes), read)


async def _run(change: Change, node: Any, work: Awaitable[Any]) -> Any:
    with changing(change):
        result = await work
    await _consolidate_after(change, node)
    return result


async def _consolidate_after(change: Change, node: Any) -> None:
    if change.must_consolidate:
        path = node.store_path
        with suppress(Lost):  # After a reset only the stored copies know all members.
            await api.consolidate_metadata(path.store, path.path, node.metadata.zarr_format)


async def _run_update(change: Update, node: Any, work: Awaitable[Any]) -> Any:
    try:
        with changing(change):
            result = await work
        note_stored_attributes(node, change.new_attributes)
    finally:
        stored_attributes(node)  # An append that fails may have stored its shape.
    await _consolidate_after(change, node)
    return result


def _in_turns(method: Method) -> Method:
    """Threads that share an object would otherwise be outdated by each other."""

    async def in_turn(node: Any, *args: Any, **kwargs: Any) -> Any:
        if _has_turn.get(None) is node:  # Older Zarr appends by a resize.
            return await method(node, *args, **kwargs)
        mine = Future[None]()
        while (other := _turns.setdefault(id(node), mine)) is not mine:
            await asyncio.shield(asyncio.wrap_future(other))
        token = _has_turn.set(node)
        try:
            return await method(node, *args, **kwargs)
        finally:
            del _turns[id(node)]
            mine.set_result(None)
            with suppress(ValueError):  # An unfinished coroutine is collected in another context.
                _has_turn.reset(token)

    return in_turn


def _one_thread_at_a_time(method: Method) -> Method:
    """`attrs` copies or clears all attributes in the caller's thread, before its turn."""

    def change(attributes: Any, *args: Any, **kwargs: Any) -> Any:
        own = vars(attributes._obj)
        node = own["_async_array" if "_async_array" in own else "_async_group"]
        with _attribute_locks[id(node) % len(_attribute_locks)]:
            return method(attributes, *args, **kwargs)

    return change


def _updating(method: Method) -> Method:
    async def update(node: Any, *args: Any, **kwargs: Any) -> Any:
        change = _update_of(node, node.metadata.attributes)
        return await _run_update(change, node, method(node, *args, **kwargs))

    return _in_turns(update)


def _updating_attributes(method: Method) -> Method:
    async def update(node: Any, new_attributes: Any) -> Any:
        change = _update_of(node, {**node.metadata.attributes, **dict(new_attributes)})
        is_same = change.new_attributes == stored_attributes(node)
        change.accepts_losses = is_same and not new_attributes
        return await _run_update(change, node, method(node, new_attributes))

    return _in_turns(update)


def _resizing(method: Method) -> Method:
    """Zarr erases the chunks outside the new shape first, though that may yet be refused."""

    async def resize(node: Any, *args: Any, **kwargs: Any) -> None:
        change = _update_of(node, node.metadata.attributes)
        change.erasures = []
        await _run_update(change, node, method(node, *args, **kwargs))
        if change.erasures:
            await map_in_turns(_erase, change.erasures)

    return _in_turns(resize)


async def _erase(erasure: Erasure) -> None:
    await in_daemon(erasure)


def _replacing_attributes(method: Method) -> Method:
    async def replace(node: Any, new_attributes: Any) -> Any:
        return await _run(_update_of(node, new_attributes), node, method(node, new_attributes))

    return replace


def _removing(method: Method) -> Method:
    async def remove(node: Any, key: str) -> Any:
        return await _run(Removal(key), node, method(node, key))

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
