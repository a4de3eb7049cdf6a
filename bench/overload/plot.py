#!/usr/bin/env python3
"""Draws goodput against offered load, from the JSON that `bench/overload curve --out` wrote."""

import argparse
import json
from collections import defaultdict
from pathlib import Path
from statistics import median
from typing import Any

import matplotlib.pyplot as plt

Run = dict[str, Any]
LINKS = {
    "loopback": "Loopback",
    "100m": "100 Mbit/s",
    "1g": "1 Gbit/s",
    "20kpps": "20,000 packets/s",
}


def title_of(run: Run) -> str:
    queue = "" if run["link"] == "loopback" else f", {run['queue']} ms queue"
    return f"{LINKS[run['link']]}{queue}\n{run['op']}s of {run['size']:,} bytes"


def draw(axes: Any, lines: dict[str, list[Run]]) -> None:
    for label, runs in lines.items():
        loads = sorted({run["times"] for run in runs})
        # A run that could not be finished delivered nothing.
        worst = [min(r.get("goodput", 0) for r in runs if r["times"] == load) for load in loads]
        capacity = median([run["capacity"] for run in runs if "capacity" in run] or [0])
        axes.plot(loads, worst, marker="o", label=f"{label}: capacity {capacity:,.0f}")
    if limits := [run["limit"] for runs in lines.values() for run in runs if "limit" in run]:
        axes.axhline(max(limits), color="gray", linestyle=":", label="What the links can carry")
    axes.set_xscale("log")
    axes.set_xticks(loads, [f"{load:g}" for load in loads])
    axes.minorticks_off()
    axes.set_ylim(bottom=0)
    axes.yaxis.set_major_formatter("{x:,.0f}")
    axes.set_xlabel("Offered load, times the store's own capacity")
    axes.legend(loc="upper center", bbox_to_anchor=(0.5, -0.18), frameon=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("picture", type=Path, help="an .svg or a .png")
    parser.add_argument(
        "runs", type=Path, nargs="+", help="later files are labelled by their names"
    )
    options = parser.parse_args()
    panels: dict[str, dict[str, list[Run]]] = defaultdict(lambda: defaultdict(list))
    for index, path in enumerate(options.runs):
        for run in json.loads(path.read_text()):
            if run["scenario"] == "open":
                label = run["store"].capitalize()
                label += f", shedding past {run['backlog']:g} s" if run["backlog"] else ""
                label += f" ({path.stem})" if index else ""
                panels[title_of(run)][label].append(run)
    figure, rows = plt.subplots(
        1, len(panels), figsize=(4.2 * len(panels), 4.4), squeeze=False, layout="constrained"
    )
    for axes, (title, lines) in zip(rows[0], panels.items()):
        axes.set_title(title)
        draw(axes, lines)
    rows[0][0].set_ylabel("Calls a second answered within 2 s")
    figure.savefig(options.picture)


if __name__ == "__main__":
    main()
