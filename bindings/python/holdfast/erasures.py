"""The erasure of a Zarr folder cannot be stopped, so after Ctrl-C a call there waits for it."""

from __future__ import annotations

import os
from contextlib import suppress
from typing import TYPE_CHECKING, NamedTuple

from .errors import Error

if TYPE_CHECKING:
    from .handles import Task


class Place(NamedTuple):
    job: int
    key: bytes


_left_running: dict[Task[int], Place] = {}
os.register_at_fork(after_in_child=_left_running.clear)


def wait(erasure: Task[int], folder: Place) -> None:
    try:
        erasure.wait()
    finally:
        if not erasure.done():
            _left_running[erasure] = folder


def wait_for_those_of(place: Place) -> None:
    for erasure, folder in _left_running.copy().items():
        if folder.job == place.job and place.key.startswith(folder.key):
            with suppress(Error):  # Its outcome is no longer wanted.
                erasure.wait()
            if not erasure.done():
                raise Error("interrupted while an earlier erasure of this folder was still running")
        if erasure.done():
            _left_running.pop(erasure, None)
