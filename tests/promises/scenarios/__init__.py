"""The faults. Every check is applied to every job of every scenario."""

from trial import SCENARIOS as ALL

from . import absences, blocks, crashes, endings, exported, guests, limits, operators, overload

__all__ = [
    "ALL",
    "absences",
    "blocks",
    "crashes",
    "endings",
    "exported",
    "guests",
    "limits",
    "operators",
    "overload",
]
