#!/usr/bin/env python3
"""Runs `holdfast sim --scale` over job sizes and faults, and draws the curves of docs/scale.md.

Each run's report is kept as a JSON file, and a run whose file exists is not repeated.
"""

import argparse
import json
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt

Report = dict[str, Any]

FAULTS = {
    "node killed": "kill:random=1@0.1",
    "node paused 20 s": "pause:random=1@0.1+20",
    "chassis silent": "power:domain=1@0.1",
    "5% silent": "power:percent=5@0.1",
}
RANKS_PER_NODE = 8
# The title of each panel, and its figure in a report.
FAULT_PANELS: dict[str, Callable[[Report], float]] = {
    "Stall, ms": lambda report: report["through_faults"]["stall_ms"],
    "Until full copies, s": lambda report: report["faults"][0]["full_copies_s"],
    "Messages from the busiest rank in 1 s": lambda report: report["faults"][0]["first_second"][
        "busiest_rank"
    ]["messages_sent_a_second"],
}
CALM_PANELS: dict[str, dict[str, Callable[[Report], float]]] = {
    "Latency at peak, ms": {
        "p50": lambda report: report["peak"]["p50_ms"],
        "p99": lambda report: report["peak"]["p99_ms"],
    },
    "Hops at peak": {"mean": lambda report: report["peak"]["mean_hops"]},
    "A rank's cost": {
        "most links": lambda report: report["peak"]["most_links"],
        "messages a second, idle": lambda report: report["idle"]["mean_rank"][
            "messages_sent_a_second"
        ],
        "messages a second, at peak": lambda report: report["peak"]["mean_rank"][
            "messages_sent_a_second"
        ],
    },
}


def run(holdfast: Path, results: Path, nodes: int, fault: str) -> Report:
    file = results / f"{nodes}-{fault.split('@')[0].replace(':', '-')}.json"
    if not file.exists():
        chassis = min(64, max(1, nodes // 8))
        command = [str(holdfast), "sim", "--scale", "--json", "--peak-seconds=1"]
        command += [f"--nodes={nodes}", f"--nodes-per-domain={chassis}", f"--fault={fault}"]
        output = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
        json.loads(output)
        file.write_bytes(output)
    report: Report = json.loads(file.read_text())
    if not report["ok"]:
        raise SystemExit(f"{file}: {report['violation']}")
    return report


def draw(reports: dict[str, list[Report]], picture: Path) -> None:
    figure, grid = plt.subplots(2, 3, figsize=(13, 7), sharex=True, constrained_layout=True)
    calm = next(iter(reports.values()))
    ranks = [report["job"]["ranks"] for report in calm]
    for axes, (title, figure_of) in zip(grid[0], FAULT_PANELS.items(), strict=True):
        for name, runs in reports.items():
            axes.plot(ranks, [figure_of(report) for report in runs], "o-", label=name)
        axes.set_title(title)
    for axes, (title, lines) in zip(grid[1], CALM_PANELS.items(), strict=True):
        for name, figure_of in lines.items():
            axes.plot(ranks, [figure_of(report) for report in calm], "o-", label=name)
        axes.set(title=title, xlabel="Ranks")
    for axes in grid.flat:
        axes.set_xscale("log")
        axes.set_xticks(ranks, [f"{count:,}" for count in ranks], minor=False)
        axes.set_ylim(0, axes.get_ylim()[1] * 1.1)
        axes.grid(alpha=0.3)
        axes.legend(fontsize="small")
    figure.suptitle("Simulated: 8 ranks a node, 250 MB and 47 calls a second a rank, 25 Gb/s")
    figure.savefig(picture, dpi=80)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--holdfast", type=Path, default=Path("build/bin/holdfast"))
    parser.add_argument("--results", type=Path, default=Path("build/scale"))
    parser.add_argument("--picture", type=Path, default=Path("docs/scale-simulated.png"))
    parser.add_argument("--nodes", type=int, nargs="+", default=[8, 32, 64, 128, 512, 2000])
    parser.add_argument("--jobs", type=int, default=4, help="runs at once, of up to 3 GB each")
    options = parser.parse_args()
    options.results.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        runs = {
            name: [
                pool.submit(run, options.holdfast, options.results, nodes, fault)
                for nodes in options.nodes
            ]
            for name, fault in FAULTS.items()
        }
        draw({name: [each.result() for each in row] for name, row in runs.items()}, options.picture)


if __name__ == "__main__":
    main()
