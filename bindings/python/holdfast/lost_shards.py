"""A stand-in for a Zarr shard that may be lost: a whole index, and chunks that raise when used.

Zarr gets a shard before it writes one, even all of it, and a store cannot tell that get from a
read. So the get succeeds, and only a read or a write that needs an old chunk fails.
"""

from __future__ import annotations

import itertools
import re
from typing import Any

import numpy
import zarr
from zarr.codecs import BytesCodec, ShardingCodec
from zarr.core.buffer import cpu

from .errors import Lost

NUMBER_BYTES = 8


def stand_in_for(key: str, metadata: dict[str, Any], loss: Lost) -> cpu.Buffer | None:
    """None unless the metadata is that of an array with shards."""
    try:
        shape = numpy.array(metadata["chunk_grid"]["configuration"]["chunk_shape"], int)
        position = [int(number) for number in re.split("[/.]", key)[-len(shape) :]]
        return _shard(metadata["codecs"], shape, metadata["shape"] - position * shape, loss)
    except (KeyError, ValueError):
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
    """`extent` is how far the array goes on from its start. Chunks beyond that stay absent."""

    def __init__(self, layout: dict[str, Any], shape: Any, extent: Any, loss: Lost) -> None:
        super().__init__(loss)
        self._extent = extent = numpy.minimum(extent, shape)
        self._chunk_shape = numpy.array(layout["chunk_shape"])
        self._used = -(-extent // self._chunk_shape)
        place = layout.get("index_location", "end")
        self._sample = _sample(
            shape // self._chunk_shape, self._used, layout["index_codecs"], place
        )
        size = NUMBER_BYTES * self._used.prod()
        first = 0 if place == "end" else len(self._sample) - size
        self._chunks = range(first, first + size)
        # Made now, as Zarr slices in its event loop, where it cannot make a sample.
        at_edge = extent - (self._used - 1) * self._chunk_shape
        self._by_extent = {
            inner: _shard(layout["codecs"], self._chunk_shape, inner, loss) or _Missing(loss)
            for inner in itertools.product(*({*pair} for pair in zip(self._chunk_shape, at_edge)))
        }

    def __len__(self) -> int:
        return len(self._sample)

    def __getitem__(self, part: slice) -> cpu.Buffer:
        start, stop, _ = part.indices(len(self))
        if stop <= self._chunks.start or start >= self._chunks.stop:
            return self._sample[part]
        if stop - start != NUMBER_BYTES:
            return _Missing(self._loss)
        number = int.from_bytes(self._sample[part].to_bytes(), "little") - 1
        extent = self._extent - numpy.unravel_index(number, self._used) * self._chunk_shape
        return self._by_extent[tuple(numpy.minimum(extent, self._chunk_shape))]


def _shard(codecs: list[Any], shape: Any, extent: Any, loss: Lost) -> _Shard | None:
    is_sharded = [codec["name"] for codec in codecs] == ["sharding_indexed"]
    return _Shard(codecs[0]["configuration"], shape, extent, loss) if is_sharded else None


def _sample(counts: Any, used: Any, index_codecs: list[Any], place: str) -> cpu.Buffer:
    """A real shard with that index, whose first `used` chunks hold their numbers, from 1."""
    keys: dict[str, cpu.Buffer] = {}
    shape = tuple(counts.tolist())
    codec = ShardingCodec(
        chunk_shape=(1,) * len(shape),
        codecs=[BytesCodec(endian="little")],
        index_codecs=index_codecs,
        index_location=place,
    )
    array = zarr.create_array(
        keys,
        shape=shape,
        chunks=shape,
        dtype=f"u{NUMBER_BYTES}",
        serializer=codec,
        compressors=None,
    )
    array[tuple(map(slice, used.tolist()))] = numpy.arange(1, used.prod() + 1).reshape(used)
    return next(value for key, value in keys.items() if key != "zarr.json")
