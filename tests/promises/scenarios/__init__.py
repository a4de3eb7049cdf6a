"""The faults. Every check is applied to every job of every scenario."""

from trial import SCENARIOS as ALL

from . import (
    absences,
    blocks,
    buffers,
    crashes,
    endings,
    ensembles,
    exits,
    exported,
    fill_losses,
    fill_tasks,
    fills,
    guests,
    limits,
    operators,
    overload,
    patience,
    rounds,
    series,
    snapshots,
)

__all__ = [
    "ALL",
    "absences",
    "blocks",
    "buffers",
    "crashes",
    "endings",
    "ensembles",
    "exits",
    "exported",
    "fill_losses",
    "fill_tasks",
    "fills",
    "guests",
    "limits",
    "operators",
    "overload",
    "patience",
    "rounds",
    "series",
    "snapshots",
]
