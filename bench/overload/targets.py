"""What the figures of a run must be."""

from __future__ import annotations

from .case import Case
from .trial import Figures

# What a rank may have resident beyond its budget and the empty process.
MEMORY_CONSTANT_MIB = 32.0
# With smaller values, the headers of messages outweigh any waste.
JUDGED_BYTES_FROM = 16_000
# Of these figures, the lowest is the worst. Of all others, the highest is.
HIGHER_IS_BETTER = {"share", "goodput", "capacity", "ok", "made_times"}


def bounds_for(case: Case) -> dict[str, float]:
    if case.store != "holdfast":
        return {"wrong": 0}
    memory = {"over_budget_mib": MEMORY_CONSTANT_MIB}
    own: dict[str, dict[str, float]] = {
        "open": {"share": 0.8, "unknown": 0.01, "calm": 1},
        "skew": {"share": 0.8, "unknown": 0.01, "calm": 1},
        "burst": {"calm": 1} | ({"bytes_ratio": 1.1} if case.size >= JUDGED_BYTES_FROM else {}),
        "batches": {"slowdown": 1.25, "left": 0, "calm": 1},
        "halfspeed": {"calm": 2},
        "light": {"errors": 0} | ({"p99": 0.05} if case.link == "1g" and not case.spinners else {}),
        "big": {"errors": 0},
        "rejoin": {"errors": 0},
        "failure": {"stall": 2, "calm": 2},
        "waits": {"errors": 0, "calm": 1},
        "flood": memory | {"full": 0},
        "stopped": memory | {"errors": 0},
        "slow": memory | {"errors": 0},
        "fragments": memory,
    }
    return {"wrong": 0, "suspensions": 0, "longest": 2} | own.get(case.scenario, {})


def misses(case: Case, figures: Figures) -> list[str]:
    if "failed" in figures:
        return ["failed"]
    return [
        name
        for name, bound in bounds_for(case).items()
        if name in figures
        and (figures[name] < bound if name in HIGHER_IS_BETTER else figures[name] > bound)
    ]


def _count(endings: dict[str, int]) -> int:
    return sum(endings.values())


def worst_of(runs: list[Figures]) -> Figures:
    """Each figure's worst, which may come from different runs."""
    worst: Figures = {}
    for name in dict.fromkeys(name for run in runs for name in run):
        values = [run[name] for run in runs if name in run]
        if name == "endings":
            worst[name] = max(values, key=_count)
        else:
            worst[name] = min(values) if name in HIGHER_IS_BETTER else max(values)
    return worst
