"""Sums the runs of a scene up, as the median and the worst of each figure on each build."""

from __future__ import annotations

import statistics
from typing import TypedDict

from .run import MEASURED, Run
from .scene import Scene


class Summary(TypedDict):
    median: float
    worst: float
    misses_target: bool


def more_is_better(figure: str) -> bool:
    return figure.endswith("_mb_s") or figure in ("goodput_over_tcp", "served_in_worst_5_s")


def summarize(scene: Scene, runs: list[Run]) -> dict[str, Summary]:
    """Of one build's runs. A target is missed if the worst run misses it."""
    summaries = {}
    for name in dict.fromkeys(name for run in runs for name in run.figures):
        values = [run.figures[name] for run in runs if name in run.figures]
        pick = min if more_is_better(name) else max
        worst = pick(values)
        target = scene.targets.get(name, worst)
        summaries[name] = Summary(
            median=statistics.median(values),
            worst=worst,
            misses_target=pick(worst, target) != target,
        )
    return summaries


def number(value: float) -> str:
    return f"{value:,.0f}" if abs(value) >= 100 else f"{round(value, 3):.3g}"


def cell(summary: Summary | None) -> str:
    if summary is None:
        return "-"
    mark = " !" * summary["misses_target"]
    return f"{number(summary['median'])} ({number(summary['worst'])}){mark}"


def table(scene: Scene, runs: dict[str, list[Run]]) -> str:
    """`runs` are by build."""
    columns = [summarize(scene, some) for some in runs.values()]
    counts = [
        f"{sum(run.outcome == MEASURED for run in some)} of {len(some)}" for some in runs.values()
    ]
    rows = [["median (worst)", "target", *runs], ["runs measured", "", *counts]]
    for name in dict.fromkeys([*scene.targets, *(name for each in columns for name in each)]):
        target = ""
        if name in scene.targets:
            target = (">= " if more_is_better(name) else "<= ") + number(scene.targets[name])
        rows.append([name, target, *(cell(column.get(name)) for column in columns)])
    widths = [max(map(len, column)) for column in zip(*rows)]
    lines = ["  " + "   ".join(map(str.ljust, row, widths)).rstrip() for row in rows]
    lines += [
        f"  {run.build}, seed {run.seed}: {run.outcome.upper()}: {run.why}"
        for some in runs.values()
        for run in some
        if run.outcome != MEASURED
    ]
    return "\n".join([f"{scene.name}: {scene.about}", *lines, ""])
