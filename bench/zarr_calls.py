"""Times the Zarr store's calls beside plain ones and Zarr's store of local files, in microseconds.

usage: holdfast run --nodes 6 -- python3 bench/zarr_calls.py
"""

import asyncio
import os
import pickle
import statistics
import tempfile
import time
from collections.abc import AsyncIterator, Callable
from typing import Any

import zarr
from zarr.abc.store import SuffixByteRequest
from zarr.core.buffer import default_buffer_prototype

import holdfast

PROTOTYPE = default_buffer_prototype()
KEYS = [f"c/{number}" for number in range(24)]


async def drained(names: AsyncIterator[str]) -> list[str]:
    return [name async for name in names]


async def median_of(call: Callable[[Any, str], Any], target: Any) -> float:
    times = []
    for key in KEYS:
        start = time.perf_counter()
        if asyncio.iscoroutine(result := call(target, key)):
            await result
        times.append(time.perf_counter() - start)
    return statistics.median(times) * 1e6


async def measure(store: holdfast.Store, size: int, scratch: str) -> None:
    async def row(name: str, call: Callable[[Any, str], Any], targets: dict[str, Any]) -> None:
        figures = [f"{kind} {await median_of(call, each):7.0f}" for kind, each in targets.items()]
        print(f"{size:8} {name:10}", *figures, sep="  ", flush=True)

    data = os.urandom(size)
    chunk = PROTOTYPE.buffer.from_bytes(data)
    own = store.zarr("out")
    files = zarr.storage.LocalStore(f"{scratch}/files")
    writers = {"rank": own, "guest": pickle.loads(pickle.dumps(own)), "files": files}
    await row("plain put", lambda each, key: each.put(f"out/{key}", data), {"rank": store})
    await row("plain get", lambda each, key: each.get(f"out/{key}"), {"rank": store})
    await row("set", lambda each, key: each.set(key, chunk), writers)
    store.snapshot(f"{scratch}/saved").wait()
    readers = {**writers, "snapshot": holdfast.open_snapshot(f"{scratch}/saved").zarr("out")}
    await row("get", lambda each, key: each.get(key, PROTOTYPE), readers)
    await row(
        "last 100", lambda each, key: each.get(key, PROTOTYPE, SuffixByteRequest(100)), readers
    )
    await row("exists", lambda each, key: each.exists(key), readers)
    await row("getsize", lambda each, key: each.getsize(key), readers)
    await row("list_dir", lambda each, key: drained(each.list_dir("c")), readers)
    await row("delete", lambda each, key: each.delete(key), writers)


if __name__ == "__main__":
    with holdfast.open(retry_for=60) as rank:
        for chunk_bytes in (200, 100_000, 8_000_000) if rank.rank == 0 else ():
            with tempfile.TemporaryDirectory() as folder:
                asyncio.run(measure(rank, chunk_bytes, folder))
