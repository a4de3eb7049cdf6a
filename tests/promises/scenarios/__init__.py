"""The faults. Every check is applied to every job of every scenario."""

from trial import SCENARIOS as ALL

from . import (
    absences,
    blocks,
    crashes,
    endings,
    ensembles,
    exits,
    exported,
    guests,
    limits,
    operators,
    overload,
    patience,
    series,
)

__all__ = [
    "ALL",
    "absences",
    "blocks",
    "crashes",
    "endings",
    "ensembles",
    "exits",
    "exported",
    "guests",
    "limits",
    "operators",
    "overload",
    "patience",
    "series",
]
