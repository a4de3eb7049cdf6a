"""Paths, as the C API takes them."""

from __future__ import annotations

import os
from typing import Union

from .errors import InvalidArgument

Path = Union[str, bytes, "os.PathLike[str]"]


def encoded(text: Path) -> bytes:
    """A path or a name for the C API, where a NUL would cut it short."""
    raw = os.fsencode(text)
    if b"\0" in raw:
        raise InvalidArgument(f"{text!r} has a NUL character; remove it")
    return raw
