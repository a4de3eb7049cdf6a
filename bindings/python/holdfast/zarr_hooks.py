"""Wraps three functions of Zarr, which tells a store neither what a call is for nor who awaits it.

They do for other stores what they did before.
"""

from __future__ import annotations

import sys
from collections.abc import Awaitable
from functools import wraps
from typing import Any

from zarr.core import array
from zarr.core.sync import sync
from zarr.storage import WrapperStore

from .chunk_pipeline import ChunkPipeline
from .operations import as_operation, blocking_operation


def install(store_type: type) -> None:
    create_pipeline, concurrent_map = array.create_codec_pipeline, array.concurrent_map

    @wraps(create_pipeline)
    def pipeline_for(*args: Any, store: Any = None, **kwargs: Any) -> Any:
        pipeline = create_pipeline(*args, store=store, **kwargs)
        while isinstance(store, WrapperStore):
            store = store._store
        return ChunkPipeline(pipeline) if isinstance(store, store_type) else pipeline

    @wraps(concurrent_map)
    async def map_as_operation(*args: Any, **kwargs: Any) -> Any:
        return await as_operation(concurrent_map(*args, **kwargs))

    @wraps(sync)
    def sync_as_operation(coro: Awaitable[Any], *args: Any, **kwargs: Any) -> Any:
        with blocking_operation():
            return sync(as_operation(coro), *args, **kwargs)

    array.create_codec_pipeline, array.concurrent_map = pipeline_for, map_as_operation
    for name, module in [*sys.modules.items()]:
        if name.startswith("zarr.") and module and vars(module).get("sync") is sync:
            vars(module)["sync"] = sync_as_operation
