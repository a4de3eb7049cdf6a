#!/usr/bin/env python3
"""Runs `holdfast sim --scale` over job sizes and faults, and draws the curves of docs/scale.md.

Each run's report is kept as a JSON file, and a run whose file exists is not repeated.
The real points are reports of `holdfast chaos --costs --json`, in a folder for each hardware.
"""

import argparse
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt

Report = dict[str, Any]

FAULTS = {"chassis": "power:domain=1@0.1", "5%": "power:percent=5@0.1"}
RANKS_PER_NODE = 8
PANELS = [
    "Start-up, s",
    "Hops",
    "Calm p99, ms",
    "Idle messages a second, a rank",
    "Stall after a silent chassis, ms",
    "Stall after 5% die, ms",
    "Full copies after a silent chassis, s",
    "Memory to open, MB a rank",
]
Point = list[float | None]  # A figure for each panel, if it was measured.


def simulated_point(chassis: Report, twentieth: Report) -> Point:
    return [
        None,
        chassis["peak"]["mean_hops"],
        chassis["peak"]["p99_ms"],
        chassis["idle"]["mean_rank"]["messages_sent_a_second"],
        chassis["through_faults"]["stall_ms"],
        twentieth["through_faults"]["stall_ms"],
        chassis["faults"][0]["full_copies_s"],
        None,
    ]


def real_point(report: Report) -> Point:
    """The run's first fault is the chassis, and its last the 5%."""
    starts = [1e3 * float(f.split("@")[1].split("+")[0]) for f in report["plan"]["faults"]]

    def stall(begin: float, end: float) -> float:
        ticks = report["ticks"][int(begin / report["tick_ms"]) : int(end / report["tick_ms"])]
        return float(max(tick["stall_ms"] for tick in ticks))

    views = [view for view in report["views"] if starts[0] < view["at_ms"] < starts[1]]
    full = next((view["at_ms"] for view in views if view["short_ranges"] == 0), None)
    costs = report["costs"]
    return [
        costs["start_up_ms"] / 1e3,
        None,
        report["calm_p99_ms"],
        costs["idle"]["mean"]["messages_per_second"],
        stall(starts[0], starts[1]),
        stall(starts[-1], 1e3 * report["plan"]["seconds"]),
        None if full is None else (full - starts[0]) / 1e3,
        costs["opening_bytes"] / 1e6,
    ]


def real_series(folder: Path) -> dict[int, Point]:
    series = {}
    for file in folder.glob("*.json"):
        report = json.loads(file.read_text())
        shape = report["plan"]["shape"]
        series[shape["nodes"] * shape["ranks_per_node"]] = real_point(report)
    return series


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


def draw(lines: dict[str, dict[int, Point]], picture: Path) -> None:
    figure, grid = plt.subplots(2, 4, figsize=(15, 7), sharex=True, constrained_layout=True)
    sizes = [64, 256, 1024, 4096, 16000]
    for panel, (axes, title) in enumerate(zip(grid.flat, PANELS, strict=True)):
        for colour, (name, series) in enumerate(lines.items()):
            known = {ranks: point[panel] for ranks, point in sorted(series.items()) if point[panel]}
            style = "o--" if name == "simulated" else "s-"
            if known:
                axes.plot(list(known), list(known.values()), f"C{colour}{style}", label=name)
        axes.set(title=title, xscale="log", xlabel="Ranks")
        axes.set_xticks(sizes, [f"{count:,}" for count in sizes], minor=False)
        axes.set_ylim(0, axes.get_ylim()[1] * 1.1)
        axes.grid(alpha=0.3)
        axes.legend(fontsize="small")
    figure.savefig(picture, dpi=80)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--holdfast", type=Path, default=Path("build/bin/holdfast"))
    parser.add_argument("--results", type=Path, default=Path("build/scale"))
    parser.add_argument("--picture", type=Path, default=Path("docs/scale.png"))
    parser.add_argument("--real", type=Path, default=Path("bench/results/scale"))
    parser.add_argument("--nodes", type=int, nargs="+", default=[8, 32, 64, 128, 512, 2000])
    parser.add_argument("--jobs", type=int, default=4, help="runs at once, of up to 3 GB each")
    options = parser.parse_args()
    options.results.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        runs = {
            nodes * RANKS_PER_NODE: [
                pool.submit(run, options.holdfast, options.results, nodes, fault)
                for fault in FAULTS.values()
            ]
            for nodes in options.nodes
        }
        lines = {
            "simulated": {
                ranks: simulated_point(*(each.result() for each in pair))
                for ranks, pair in runs.items()
            }
        }
    for folder in sorted(options.real.iterdir()):
        lines[f"real, {folder.name.replace('-', ' ')}"] = real_series(folder)
    draw(lines, options.picture)


if __name__ == "__main__":
    main()
