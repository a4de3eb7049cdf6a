"""Values whose every byte follows from their label, so that a part of one can be checked too."""

from __future__ import annotations

import random
import zlib
from functools import cache

LABEL_BYTES = 24
# A prime, so that a piece in the wrong place differs from the right one.
NOISE_BYTES = 65521


@cache
def _noise_of(writer: str) -> memoryview:
    return memoryview(random.Random(writer).randbytes(NOISE_BYTES) * 2)


def make_value(writer: str, number: int, size: int) -> bytes:
    """A label, and then `size` bytes."""
    label = f"{writer}.{number}".ljust(LABEL_BYTES).encode()
    noise = _noise_of(writer)[number % NOISE_BYTES :][:NOISE_BYTES]
    repeats, rest = divmod(size, NOISE_BYTES)
    return b"".join([label, *[noise] * repeats, noise[:rest]])


def name_of(value: bytes | memoryview) -> str:
    if len(value) == 8:
        return str(int.from_bytes(value, "little", signed=True))
    label = bytes(value[:LABEL_BYTES]).decode("ascii", "replace").strip()
    return f"{label}:{len(value)}:{zlib.crc32(value):x}"


def name_of_part(part: bytes | memoryview) -> str:
    return f"part:{len(part)}:{zlib.crc32(part):x}"


def value_named(name: str) -> bytes:
    label, size, _ = name.split(":")
    writer, number = label.rsplit(".", 1)
    return make_value(writer, int(number), int(size) - LABEL_BYTES)
