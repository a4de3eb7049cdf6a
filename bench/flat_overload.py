#!/usr/bin/env python3
"""Offers small calls at up to ten times its capacity to a job whose nodes pass few packets.

    bench/flat_overload.py                      # 16 like nodes of 8 ranks, with two hops
    bench/flat_overload.py --weak 4             # four of them pass half as many packets
    bench/flat_overload.py --times 4 --failure  # a chassis loses power in the midst of it

It needs root, iproute2 and nftables, and changes only the job's own network namespaces.
A figure that misses its target is marked `!`, and the exit code is then 1.
"""

import argparse
import sys
import time
from pathlib import Path

from bad_links import FRAME, NODES, Report, Run

QUEUE_PACKETS = 200
SET_UP = 15  # Seconds to start the job and shape its links. The load would starve those commands.
SETTLED = 8  # Seconds into the load, from which the figures count.
FAILURE = 16
SECONDS = 22


def limit(run: Run, nodes: list[int], packets: float) -> None:
    sizes = f"rate {packets * FRAME:.0f}bps burst {8 * FRAME} limit {QUEUE_PACKETS * FRAME}"
    run.shape(nodes, f"handle 1: stab mpu {FRAME} tbf {sizes}")


def offer(options: argparse.Namespace, calls_a_second: float) -> Report:
    ranks = NODES * options.ranks_per_node
    probes = options.packets / 25  # Calls that are repeated until they are answered.
    start = time.time() + SET_UP
    load = (
        f"--nodes-per-domain 2 --copies 5 --links {ranks * 5 // 8} --blocks 0 --block-rate 0 "
        f"--skew 0 --rate {calls_a_second / ranks} --probe-rate {probes / ranks} "
        f"--start-at {start}"
    )
    fault = f" --fault power:domain=2@{FAILURE}" if options.failure else ""
    run = Run(options.holdfast, options.seed)
    run.start(load + fault, SECONDS, options.ranks_per_node)
    run.use_small_frames()
    # Whole chassis are weak, as if each were one machine.
    weak = [2, 3, 10, 11, 6, 7, 14, 15][: options.weak]
    limit(run, weak, options.packets / 2)
    limit(run, [node for node in range(NODES) if node not in weak], options.packets)
    was_late = time.time() > start
    run.at(SECONDS)
    gone = (4, 5) if options.failure else ()  # Their namespaces went with them.
    limit(run, [node for node in range(NODES) if node not in gone], 1000 * options.packets)
    report = run.finish()
    if was_late:
        sys.exit("the load began before the links were shaped; use a less busy machine")
    return report


def settled_ticks(report: Report) -> list[Report]:
    first, last = (round(1000 * second / report["tick_ms"]) for second in (SETTLED, SECONDS))
    return list(report["ticks"][first:last])


def served(report: Report) -> float:
    return sum(int(t["calls"]) for t in settled_ticks(report)) / (SECONDS - SETTLED)


def figures_of(report: Report, capacity: float, failure: bool) -> list[tuple[str, bool]]:
    """Each figure, and whether it meets its target."""
    suspended = report["healthy_suspensions"]
    figures = [
        (f"{suspended} healthy ranks suspended", suspended == 0),
        (f"promises {'kept' if report['ok'] else report['examples']}", report["ok"]),
    ]
    if failure:
        views = [view["at_ms"] / 1000 for view in report["views"] if view["newly_suspended"]]
        acted = max(views, default=SECONDS) - FAILURE
        return [(f"the failure was acted on in {acted:.2f} s", 0 < acted <= 2), *figures]
    share = served(report) / capacity
    # By then, calls that were first tried in the start of the load have had their 3 s.
    late = settled_ticks(report)[round(3000 / report["tick_ms"]) :]
    repeated = max(tick["small_stall_ms"] for tick in late) / 1000
    return [
        (f"{served(report):.0f} served a second, {share:.0%}", share >= 0.9),
        (f"the longest repeated call {repeated:.2f} s", repeated <= 3),
        *figures,
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--times", type=float, nargs="+", default=[1, 2, 4, 10])
    parser.add_argument("--capacity", type=float, help="calls a second; otherwise measured first")
    parser.add_argument("--packets", type=float, default=1000, help="a second, of a node, each way")
    parser.add_argument("--weak", type=int, default=0, choices=range(9), metavar="NODES")
    parser.add_argument("--ranks-per-node", type=int, default=8)
    parser.add_argument("--failure", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--holdfast", type=Path, default=Path("build/bin/holdfast"))
    options = parser.parse_args()
    # Such a job serves about one or two calls for each packet of its weakest node.
    rates = (calls * options.packets / (2 if options.weak else 1) for calls in (1.5, 2.5))
    capacity = options.capacity or max(served(offer(options, rate)) for rate in rates)
    print(f"capacity: {capacity:.0f} calls a second", flush=True)
    missed = False
    for times in options.times:
        figures = figures_of(offer(options, times * capacity), capacity, options.failure)
        texts = (text if is_met else f"{text} !" for text, is_met in figures)
        print(f"{times:g} times:", "; ".join(texts), flush=True)
        missed = missed or not all(is_met for _, is_met in figures)
    return int(missed)


if __name__ == "__main__":
    sys.exit(main())
