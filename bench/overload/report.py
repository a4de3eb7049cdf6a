"""A line for each run, and files of them all."""

from __future__ import annotations

import csv
import json
from dataclasses import asdict
from pathlib import Path
from typing import Any

from .case import Case
from .targets import misses
from .trial import Figures

SHARES = {"share", "unknown"}
SHOWN_UNLESS_ZERO = {"wrong", "endings", "unknown", "left", "full"}


def _shown(name: str, value: Any) -> str:
    if isinstance(value, dict):
        return ",".join(f"{ending}:{count}" for ending, count in sorted(value.items()))
    if name in SHARES:
        return f"{value:.1%}"
    if isinstance(value, float):
        return f"{value:.0f}" if abs(value) >= 100 else f"{value:.3g}"
    return str(value)


def line(case: Case, figures: Figures) -> str:
    """A figure that misses its target has a "!"."""
    missed = misses(case, figures)
    words = [
        f"{'!' * (name in missed)}{name}={_shown(name, value)}"
        for name, value in figures.items()
        if value or name not in SHOWN_UNLESS_ZERO
    ]
    return f"{'MISS' if missed else 'ok  '} {case} | {' '.join(words)}"


def write(path: Path, runs: list[tuple[Case, Figures]]) -> None:
    """As CSV if the name ends so, and else as JSON."""
    rows = [
        {"case": str(case), **asdict(case), **figures, "missed": " ".join(misses(case, figures))}
        for case, figures in runs
    ]
    if path.suffix != ".csv":
        path.write_text(json.dumps(rows, indent=1) + "\n")
        return
    with path.open("w", newline="") as file:
        table = csv.DictWriter(file, list(dict.fromkeys(name for row in rows for name in row)))
        table.writeheader()
        for row in rows:
            table.writerow({name: _shown("", value) for name, value in row.items()})
