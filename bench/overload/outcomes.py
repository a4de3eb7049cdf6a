"""How the calls of several callers went, added up."""

from __future__ import annotations

import itertools
from collections import Counter
from collections.abc import Iterable
from typing import Any

TICK = 0.02


class Outcomes:
    def __init__(self, reports: Iterable[dict[str, Any]]) -> None:
        reports = list(reports)

        def most(name: str) -> float:
            return float(max(report.get(name, 0) for report in reports))

        self.endings: Counter[str] = sum((Counter(r["endings"]) for r in reports), Counter())
        """Calls by status, or "wrong" for a get's value, "late" if OK but over 2 s after they were
        due, "shed" if the caller could not make them, and "unanswered"."""
        self.longest = most("longest")
        """From the start of a call to its result."""
        self.p99 = most("p99")
        """Of the worst caller, from when a call was due, errors included."""
        self.last_trouble = most("last_trouble")
        """When the last call was due that failed or was not prompt; 0 if there was none."""
        self.ended = most("ended")
        columns = itertools.zip_longest(*(r.get("ticks", []) for r in reports), fillvalue=0)
        self.ticks: list[int] = [sum(column) for column in columns]
        """The calls that ended OK in each TICK from the load's start."""

    @property
    def ok(self) -> int:
        return self.endings["ok"]

    @property
    def made(self) -> int:
        return sum(self.endings.values()) - self.endings["shed"]

    @property
    def errors(self) -> int:
        return self.made - self.ok

    def goodput(self, start: float, end: float) -> float:
        return sum(self.ticks[round(start / TICK) : round(end / TICK)]) / (end - start)

    def longest_stall(self, start: float, end: float, usual: float) -> float:
        """The longest time in which every tenth of a second had under half the usual goodput."""
        step = 0.1
        starts = (start + index * step for index in range(round((end - start) / step)))
        spells = itertools.groupby(self.goodput(at, at + step) < usual / 2 for at in starts)
        return step * max((len(list(spell)) for stalled, spell in spells if stalled), default=0)
