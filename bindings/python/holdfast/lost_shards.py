"""A stand-in for a Zarr shard that may be lost: a whole index, and chunks that raise when used.

Zarr gets a shard before it writes one, even all of it, and a store cannot tell that get from a
read. So the get succeeds, and only a read or a write that needs an old chunk fails.
"""

from __future__ import annotations

import math
from typing import Any

import zarr
from zarr.codecs import ShardingCodec
from zarr.core.buffer import cpu

from .errors import Lost


def stand_in_for(metadata: dict[str, Any], loss: Lost) -> cpu.Buffer | None:
    """None unless the metadata is that of an array with shards."""
    try:
        return _shard(metadata["codecs"], metadata["chunk_grid"]["configuration"], loss)
    except KeyError:
        return None


class _Missing(cpu.Buffer):
    def __init__(self, loss: Lost) -> None:
        self._loss = loss

    @property
    def _data(self) -> Any:
        """Every way to a buffer's bytes goes through this."""
        raise self._loss

    def __len__(self) -> int:
        return 1


class _Shard(_Missing):
    def __init__(self, loss: Lost, sample: cpu.Buffer, chunks: range, chunk: _Missing) -> None:
        super().__init__(loss)
        self._sample, self._chunks, self._chunk = sample, chunks, chunk

    def __len__(self) -> int:
        return len(self._sample)

    def __getitem__(self, part: slice) -> cpu.Buffer:
        start, stop, _ = part.indices(len(self))
        is_index = stop <= self._chunks.start or start >= self._chunks.stop
        return self._sample[part] if is_index else self._chunk


def _shard(codecs: list[Any], outer: dict[str, Any], loss: Lost) -> _Shard | None:
    if [codec["name"] for codec in codecs] != ["sharding_indexed"]:
        return None
    inner = codecs[0]["configuration"]
    counts = tuple(a // b for a, b in zip(outer["chunk_shape"], inner["chunk_shape"]))
    place = inner.get("index_location", "end")
    sample = _sample(counts, inner["index_codecs"], place)
    first = 0 if place == "end" else len(sample) - math.prod(counts)
    chunk = _shard(inner["codecs"], inner, loss) or _Missing(loss)
    return _Shard(loss, sample, range(first, first + math.prod(counts)), chunk)


def _sample(counts: tuple[int, ...], index_codecs: list[Any], place: str) -> cpu.Buffer:
    """A real shard with that index, and one byte for each chunk."""
    keys: dict[str, cpu.Buffer] = {}
    codec = ShardingCodec(
        chunk_shape=(1,) * len(counts), index_codecs=index_codecs, index_location=place
    )
    array = zarr.create_array(
        keys, shape=counts, chunks=counts, dtype="u1", serializer=codec, compressors=None
    )
    array[...] = 1
    return next(value for key, value in keys.items() if key != "zarr.json")
