#!/usr/bin/env python3
"""Runs `holdfast chaos` through each fault, and tabulates the worst runs for docs/performance.md.

    bench/faults.py --out results                   # everything: about three hours
    bench/faults.py --out results --runs 1 kill     # one row, once
    bench/faults.py --out results --runs 0          # only the table of what is there

Each run leaves its JSON report and its picture in --out. Needs root, 32 cores and 64 GB.
"""

import argparse
import json
import math
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

Report = dict[str, Any]

RANKS_256 = "--nodes 32 --ranks-per-node 8 --nodes-per-domain 4 --blocks 2GiB"
RANKS_512 = "--nodes 64 --ranks-per-node 8 --nodes-per-domain 8 --blocks 8GiB"
NODES_128 = "--nodes 128 --ranks-per-node 4 --nodes-per-domain 16 --blocks 8GiB"
ROUTES = {"default": "", "3hops": "--links 64"}


def ratio(figure: float, base: float) -> float:
    return figure / base if base else math.nan


# Heading: how to get the figure from a report. Higher is always worse.
FIGURES: dict[str, Callable[[Report], float]] = {
    "Violations": lambda r: sum(r["violations"].values()) + len(r["troubles"]),
    "Stall ms": lambda r: r["fault_stall_ms"],
    "Small ms": lambda r: r["small_stall_ms"],
    "Calm ms": lambda r: r["calm_stall_ms"],
    "Errors": lambda r: r["healthy_errors"],
    "Slowest ms": lambda r: r["slowest_call_ms"],
    "Repair x": lambda r: ratio(r["repair_bytes"], r["lost_bytes"] + r["missed_bytes"]),
    "Requests x": lambda r: ratio(r["peak_requests_per_second"], r["calm_requests_per_second"]),
    "p99 x": lambda r: ratio(r["repair_p99_ms"], r["calm_p99_ms"]),
    "Settled p99 x": lambda r: ratio(r["settled_repair_p99_ms"], r["calm_p99_ms"]),
    "Suspended": lambda r: r["healthy_suspensions"],
    "Full s": lambda r: math.inf if r["full_copies_ms"] is None else r["full_copies_ms"] / 1e3,
}

STORM = {"Repair x": 1.1, "Requests x": 1.5, "p99 x": 2, "Suspended": 0, "Full s": 60}
KILLED = {"Stall ms": 100, "Errors": 0} | STORM
SILENT = {"Stall ms": 430, "Errors": 0} | STORM
SEVERAL = {"Stall ms": 3000} | STORM


@dataclass(frozen=True)
class Scenario:
    job: str
    seconds: int
    faults: list[str]
    targets: dict[str, float] = field(default_factory=dict)


SCENARIOS = {
    "256-chassis": Scenario(RANKS_256, 53, ["power:domain=1@5"], {"Full s": 60}),
    "256-rank0": Scenario(RANKS_256, 22, ["kill:rank=0@5", "kill:random=1@5"], {"Full s": 60}),
    "256-council": Scenario(RANKS_256, 22, ["kill:council=2@5"], {"Full s": 60}),
    "kill": Scenario(RANKS_512, 22, ["kill:random=1@5"], KILLED),
    "silent-node": Scenario(RANKS_512, 53, ["power:random=1@5"], SILENT),
    "silent-chassis": Scenario(RANKS_512, 53, ["power:domain=1@5"], SILENT),
    "group": Scenario(RANKS_512, 53, ["power:group=2@5"], SEVERAL),
    "chassis-node": Scenario(RANKS_512, 53, ["power:domain=1@5", "power:random=1@5"], SEVERAL),
    "five-percent": Scenario(NODES_128, 53, ["power:percent=5@5"], SEVERAL),
    "pause": Scenario(RANKS_512, 40, ["pause:random=1@5+20"], {"Repair x": 1.1, "Full s": 60}),
    "saturate-brief": Scenario(RANKS_512, 65, ["saturate:all@5+59"], {"Errors": 0}),
    "saturate": Scenario(RANKS_512, 610, ["saturate:all@5+600"], {"Errors": 0}),
    "half": Scenario(RANKS_512, 153, [f"kill:random=1@{5 + 4 * n}" for n in range(32)]),
    "beyond": Scenario(RANKS_512, 35, ["partition:percent=50@5+10"], {"Full s": 60}),
}


def run(holdfast: Path, scenario: Scenario, options: str, stem: Path) -> None:
    command = [str(holdfast), "chaos", "--json", "--storing-rate=1GiB", f"--picture={stem}.svg"]
    command += [f"--seconds={scenario.seconds}", *scenario.job.split(), *options.split()]
    command += [f"--fault={fault}" for fault in scenario.faults]
    with Path(f"{stem}.log").open("w") as log:
        result = subprocess.run(command, stdout=subprocess.PIPE, stderr=log, check=False)
    if not result.stdout:
        sys.exit(f"{stem.name} gave no report: {Path(f'{stem}.log').read_text()[-500:]}")
    Path(f"{stem}.json").write_bytes(result.stdout)


def row(name: str, route: str, reports: list[Report]) -> tuple[str, bool]:
    """The worst of each figure, in bold where it misses its target, and whether all are met."""
    targets = {"Violations": 0.0} | SCENARIOS[name].targets
    cells = [name, route, str(len(reports))]
    met = True
    for heading, figure in FIGURES.items():
        known = [value for value in map(figure, reports) if not math.isnan(value)]
        worst = max(known, default=math.nan)
        text = f"{worst:.{2 if heading.endswith(' x') else 0}f}" if known else "-"
        missed = worst > targets.get(heading, math.inf)
        cells.append(f"**{text}**" if missed else text)
        met = met and not missed
    return f"| {' | '.join(cells)} |", met


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("names", nargs="*", metavar="scenario", help=", ".join(SCENARIOS))
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--seed", type=int, default=1, help="of the first run")
    parser.add_argument("--seconds", type=int, help="of load, in place of each scenario's own")
    parser.add_argument("--route", choices=ROUTES, action="append")
    parser.add_argument("--holdfast", type=Path, default=Path("build/bin/holdfast"))
    arguments = parser.parse_args()
    if unknown := set(arguments.names) - set(SCENARIOS):
        parser.error(f"no such scenario: {', '.join(sorted(unknown))}")
    arguments.out.mkdir(parents=True, exist_ok=True)

    print(f"| Fault | Links | Runs | {' | '.join(FIGURES)} |")
    print("|---" * (3 + len(FIGURES)) + "|", flush=True)
    all_met = True
    for name in arguments.names or SCENARIOS:
        scenario = replace(SCENARIOS[name], seconds=arguments.seconds or SCENARIOS[name].seconds)
        for route in arguments.route or ROUTES:
            pattern = f"{name}.{route}.*.json"
            for seed in range(arguments.seed, arguments.seed + arguments.runs):
                stem = arguments.out / f"{name}.{route}.{seed}"
                run(arguments.holdfast, scenario, f"{ROUTES[route]} --seed {seed}", stem)
            if reports := [json.loads(path.read_text()) for path in arguments.out.glob(pattern)]:
                line, met = row(name, route, reports)
                print(line, flush=True)
                all_met = all_met and met
    return 0 if all_met else 1


if __name__ == "__main__":
    sys.exit(main())
