#!/usr/bin/env python3
"""Compares coded blocks with whole copies: all ranks put, overwrite, and then read each block once.

The ways take turns. "caller" lets each rank scatter and gather its own blocks, and "primary" has a
link budget that is too small for that, unless fragments are large or links are full. Every value is
checked.
"""

from __future__ import annotations

import argparse
import itertools
import os
import signal
import sys
import time
from pathlib import Path

from bursts import MIB, burst, names_of
from overload.case import Case
from overload.job import Job, staged
from overload.script import SKIPPED
from overload.stage import NoNamespaces, Setup

PHASES = {"put": True, "overwrite": True, "first get": False}


def processor_seconds(job: Job) -> float:
    return sum(time.clock_gettime((~caller.pid << 3) | 2) for caller in job.ranks.values())


def measure(case: Case, way: str, options: argparse.Namespace, setup: Setup) -> bool:
    """Prints one line. Returns whether every block was stored and read back."""
    ranks = case.nodes * case.ranks
    data = ranks * case.count * case.size
    settings = {} if way == "copies" else {"links": str(2 * ranks - (way == "primary"))}
    line, missed = f"{case.link:>8} {case.size / MIB:4g} MiB {way:7}", 0
    with staged(case, setup) as job:
        job.launch(**settings)
        for rank, caller in job.ranks.items():
            caller.do("keys", keys="burst", names=names_of(rank, case.count), size=case.size)
        empty = sum(each.memory("VmRSS") for each in job.ranks.values())
        job.links.shape()
        if options.slow_node:
            job.links.shape(options.slow_node, nodes=[case.nodes - 1])
        for phase, puts in PHASES.items():
            sent, busy = job.links.sent_bytes() or 0, processor_seconds(job)
            result = burst(job, options.calls, puts)
            missed += ranks * case.count - result.endings["ok"]
            line += (
                f" | {phase} {data / result.seconds / 1e9:.3f} GB/s,"
                f" {((job.links.sent_bytes() or 0) - sent) / data:.2f} sent,"
                f" {(processor_seconds(job) - busy) / data * 1e9:.1f} s/GB,"
                f" {result.endings.total() - result.endings['ok']} failed"
            )
        time.sleep(3)
        memory = sum(each.memory("VmRSS") for each in job.ranks.values()) - empty
        line += f" | memory {memory / data:.2f}, {job.false_suspensions()} suspended"
    print(line, flush=True)
    return missed == 0


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[1] / "build")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--domains", type=int, default=4)
    parser.add_argument("--ranks", type=int, default=1, help="on each node")
    parser.add_argument("--copies", type=int, default=4, help="to compare with")
    parser.add_argument("--mib", type=int, default=64, help="that each rank puts")
    parser.add_argument("--block-mib", type=float, nargs="+", default=[1, 8])
    parser.add_argument("--links", nargs="+", default=["loopback", "200m"])
    ways = ["copies", "caller", "primary"]
    parser.add_argument("--ways", nargs="+", choices=ways, default=ways)
    parser.add_argument("--calls", choices=["singly", "batch"], default="singly")
    parser.add_argument("--slow-node", type=float, help="the speed of one node's link, as 0.1")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--log", action="store_true", help="show the jobs' events")
    return parser.parse_args()


def main() -> int:
    options = arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the runs clean up.
    build = options.build.resolve()
    setup = Setup(build, build, sorted(os.sched_getaffinity(0)), log=options.log)
    misses = 0
    for link, mib, _, way in itertools.product(
        options.links, options.block_mib, range(options.runs), options.ways
    ):
        case = Case(
            "coding",
            link=link,
            nodes=options.nodes,
            domains=options.domains,
            ranks=options.ranks,
            copies=options.copies if way == "copies" else 0,
            memory=4096 * MIB,
            size=int(mib * MIB),
            count=max(int(options.mib / mib), 1),
        )
        try:
            misses += not measure(case, way, options, setup)
        except NoNamespaces as why:
            print(f"Shaped links need a network of their own: {why}")
            return SKIPPED
    return int(misses > 0)


if __name__ == "__main__":
    sys.exit(main())
