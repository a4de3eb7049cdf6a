"""The members of an ensemble."""

from __future__ import annotations

from typing import NamedTuple


class Member(NamedTuple):
    """One member of `holdfast launch --members`."""

    state: str
    """One of "running", "restarting", "done" and "given up"."""
    program: int
    """Its HOLDFAST_PROGRAM."""
    number: int
    """Its HOLDFAST_MEMBER."""
    step: int | None
    """Its newest whole checkpoint, or the one that it has resumed from."""
    age: float
    """Seconds since its last progress."""
    restarts: int
    failures: int
    """Since it last saved a higher step."""
