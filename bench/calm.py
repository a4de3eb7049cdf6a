#!/usr/bin/env python3
"""Offers idle jobs loads that fit, and fails if a call is refused.

With --against, the same loads also run on another build, and only a load that it serves in full
counts. Times are the median of a load's calls or batches, in milliseconds.
"""

from __future__ import annotations

import argparse
import itertools
import statistics
import sys
from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path

from overload.case import Case
from overload.job import Caller, staged
from overload.script import exit_code_of, parser_for
from overload.stage import Setup

KIB, MIB = 2**10, 2**20
NODES = 8


@dataclass(frozen=True)
class Load:
    sizes: list[int]  # Of one batch. A batch of one is a single call.
    batches: int = 1
    threads: int = 1
    everyone: bool = False


# In this order, on one job: what a load leaves behind must not harm the next.
LOADS = {
    "1000x64K": Load([64 * KIB] * 1000),
    "8B": Load([8], 9),
    "64K": Load([64 * KIB], 9),
    "256K": Load([256 * KIB], 5),
    "8M": Load([8 * MIB], 3),
    "64M": Load([64 * MIB], 2),
    "20000x8B": Load([8] * 20_000),
    "4000x8K": Load([8 * KIB] * 4000),
    "200x256K": Load([256 * KIB] * 200),
    "64x1M": Load([MIB] * 64),
    "8x8M": Load([8 * MIB] * 8),
    "64K-then-32M": Load([64 * KIB] * 400 + [32 * MIB] + [64 * KIB] * 100),
    "all-sizes": Load([2**power for power in range(3, 24)] * 3),
    "threads-64K": Load([64 * KIB], 10, threads=64),
    "threads-1M": Load([MIB], 4, threads=48),
    "threads-8M": Load([8 * MIB], 3, threads=8),
    "everyone-8x1M": Load([MIB] * 8, everyone=True),
}


@dataclass(frozen=True)
class Result:
    refused: Counter[str]
    median_ms: float

    def __str__(self) -> str:
        refusals = "".join(f" {count} {name}" for name, count in self.refused.items())
        return f"{self.median_ms:8.1f}{refusals}"


def offer(callers: list[Caller], name: str, puts: bool) -> Result:
    load = LOADS[name]
    shape = {"sizes": load.sizes, "batches": load.batches, "threads": load.threads}
    active = callers if load.everyone else callers[:1]
    orders = [c.order("once", keys=f"{name}{n}", puts=puts, **shape) for n, c in enumerate(active)]
    answers = [caller.answer(order) for caller, order in zip(active, orders)]
    endings = sum((Counter(answer["endings"]) for answer in answers), Counter[str]())
    del endings["ok"], endings["absent"]  # A refused put has been counted already.
    return Result(endings, 1000 * statistics.median(t for a in answers for t in a["times"]))


def run_job(case: Case, guests: bool, names: list[str], setup: Setup) -> dict[str, Result]:
    with staged(case, setup) as job:
        job.launch()
        callers = list(job.ranks.values())
        if guests:
            callers = job.add("guest", [NODES if case.round_trip else 0] * 4, "python")
        job.starve()
        return {
            f"{'put' if puts else 'get'} {name}": offer(callers, name, puts)
            for name in names
            for puts in (True, False)
        }


def arguments() -> argparse.Namespace:
    parser = parser_for(__doc__)
    parser.add_argument("--against", type=Path, help="a build to compare with")
    parser.add_argument("--round-trips", type=float, nargs="+", default=[0, 0.6, 2, 5, 20])
    for name, choices in [("callers", ["ranks", "guests"]), ("cores", ["idle", "busy"])]:
        parser.add_argument(f"--{name}", nargs="+", choices=choices, default=choices)
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS), metavar="LOAD")
    return parser.parse_args()


def count_misses(options: argparse.Namespace, setup: Setup) -> int:
    libraries = [setup.library, *([options.against] if options.against else [])]
    loads = misses = 0
    for round_trip, callers, use in itertools.product(
        options.round_trips, options.callers, options.cores
    ):
        case = Case(
            "calm",
            round_trip=round_trip,
            nodes=NODES,
            memory=2**31,
            spinners=len(setup.cores) if use == "busy" else 0,
            language="python",
        )
        ours, *others = (
            run_job(case, callers == "guests", options.loads, replace(setup, library=at.resolve()))
            for at in libraries
        )
        print(f"Round trip {round_trip:g} ms, {callers}, {use} cores")
        for name, result in ours.items():
            is_miss = bool(result.refused) and not any(other[name].refused for other in others)
            is_miss |= "wrong" in result.refused
            loads, misses = loads + 1, misses + is_miss
            compared = "".join(str(other[name]) for other in others)
            print(
                f"{'!' if is_miss else ' '} {name:18}{result!s:36}{compared}".rstrip(), flush=True
            )
    print(f"{misses} of {loads} loads had calls refused that fit")
    return misses


if __name__ == "__main__":
    sys.exit(exit_code_of(count_misses, arguments()))
