"""Wraps functions of Zarr, which tells a store neither what a call is for nor who awaits it.

They do for other stores what they did before.
"""

from __future__ import annotations

import sys
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor, Future
from contextlib import AbstractContextManager
from contextvars import copy_context
from functools import partial, wraps
from typing import Any

from zarr.codecs import ShardingCodec
from zarr.core import array, codec_pipeline
from zarr.core.sync import sync
from zarr.storage import WrapperStore

from .chunk_pipeline import ChunkPipeline, read_one_value, read_one_value_sync, writing_shard
from .operations import as_operation, blocking_operation

Method = Callable[..., Any]


def install(store_type: type) -> None:
    create_pipeline = array.create_codec_pipeline

    @wraps(create_pipeline)
    def pipeline_for(*args: Any, store: Any = None, **kwargs: Any) -> Any:
        pipeline = create_pipeline(*args, store=store, **kwargs)
        while isinstance(store, WrapperStore):
            store = store._store
        return ChunkPipeline(pipeline) if isinstance(store, store_type) else pipeline

    @wraps(sync)
    def sync_as_operation(coro: Awaitable[Any], *args: Any, **kwargs: Any) -> Any:
        with blocking_operation():
            return sync(as_operation(coro), *args, **kwargs)

    array.create_codec_pipeline = pipeline_for
    _wrap(array, "concurrent_map", _as_operation)
    _wrap_for_hidden_stores()
    for name, module in [*sys.modules.items()]:
        if name.startswith("zarr.") and module and vars(module).get("sync") is sync:
            vars(module)["sync"] = sync_as_operation


def _wrap_for_hidden_stores() -> None:
    """A program's own store may hide ours, and its arrays keep their pipelines."""
    _wrap(ShardingCodec, "_decode_partial_single", _decoding)
    _wrap(ShardingCodec, "_decode_partial_sync", _decoding_sync)
    _wrap(ShardingCodec, "_encode_partial_single", _encoding)
    _wrap(ShardingCodec, "_encode_partial_sync", _encoding_sync)
    for name in ("BatchedCodecPipeline", "FusedCodecPipeline"):
        _wrap(getattr(codec_pipeline, name, None), "write", _as_operation)
    _wrap(codec_pipeline, "_get_pool", lambda get: lambda *args: _PoolWithContext(get(*args)))


def _wrap(owner: object, name: str, wrap: Callable[[Method], Method]) -> None:
    if method := getattr(owner, name, None):  # Older Zarr has no synchronous pipeline.
        setattr(owner, name, wraps(method)(wrap(method)))


class _PoolWithContext(Executor):
    """Its threads' calls belong to the operation that gave them the work."""

    def __init__(self, inner: Executor) -> None:
        self._inner = inner

    def submit(self, call: Method, /, *args: Any, **kwargs: Any) -> Future[Any]:
        context = copy_context()
        return self._inner.submit(lambda: context.run(call, *args, **kwargs))


def _as_operation(method: Method) -> Method:
    async def operation(*args: Any, **kwargs: Any) -> Any:
        return await as_operation(method(*args, **kwargs))

    return operation


def _decoding(method: Method) -> Method:
    async def decode(*args: Any, **kwargs: Any) -> Any:
        return await read_one_value(partial(method, *args, **kwargs))

    return decode


def _decoding_sync(method: Method) -> Method:
    return lambda *args, **kwargs: read_one_value_sync(partial(method, *args, **kwargs))


def _encoding(method: Method) -> Method:
    async def encode(*args: Any, **kwargs: Any) -> Any:
        with _writing(*args, **kwargs):
            return await method(*args, **kwargs)

    return encode


def _encoding_sync(method: Method) -> Method:
    def encode(*args: Any, **kwargs: Any) -> Any:
        with _writing(*args, **kwargs):
            return method(*args, **kwargs)

    return encode


def _writing(*args: Any, **kwargs: Any) -> AbstractContextManager[None]:
    given = dict(zip(("selection", "shard_spec"), args[3:]), **kwargs)
    return writing_shard(given["selection"], given["shard_spec"].shape)
