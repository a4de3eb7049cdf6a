#!/usr/bin/env python3
"""Has all ranks store blocks at once, and compares the time with that of plain TCP.

Calls that fail are repeated. TCP sends the same bytes between the same nodes, all at once. An
array's chunks have random keys, so there TCP sends blocks of a chunk's size under other keys.
With `--copies 0` blocks are coded, and TCP sends their fragments.
Every value is read back. Listed values multiply.
"""

from __future__ import annotations

import argparse
import itertools
import json
import subprocess
import sys
import time
from collections import Counter
from dataclasses import dataclass

from overload import plain_tcp
from overload.case import Case
from overload.job import PATIENCE, Job, staged
from overload.script import exit_code_of, parser_for
from overload.stage import Setup

MIB = 2**20
CHUNK = 4 * MIB  # Of an array.
MOST_SLOWDOWN = 1.25

Flows = Counter[tuple[int, int]]


@dataclass(frozen=True)
class Burst:
    seconds: float
    longest: float  # From a value's first try until its success.
    endings: Counter[str]


def names_of(rank: int, count: int) -> list[str]:
    return [f"burst/{rank}/{index}" for index in range(count)]


def flows_of(job: Job, count: int, size: int) -> Flows:
    """A put passes from its origin through the holders in turn. A get comes from the first."""
    flows = Flows()
    for rank in job.ranks:
        for first, *others in job.stage.do("holders", keys=names_of(rank, count))["holders"]:
            way = [rank, first, *(other for other in others if other != rank)]
            nodes = [each // job.case.ranks for each in (way if job.case.puts else [first, rank])]
            for source, target in zip(nodes, nodes[1:]):
                if source != target:
                    flows[source, target] += size
    return flows


def coded_flows_of(case: Case, setup: Setup) -> Flows:
    """A put sends a fragment to each node. Gets read only data fragments, from all nodes alike."""
    shape = {"nodes": case.nodes, "ranks-per-node": case.ranks}
    shape["nodes-per-domain"] = max(case.nodes // case.domains, 1)
    command = [str(setup.library / "bin/holdfast"), "plan", "--json"]
    command += [f"--{name}={number}" for name, number in shape.items()]
    code = json.loads(subprocess.check_output(command)).get("codes")
    for data_rows in range(1, case.nodes):
        if code == f"{data_rows}+{case.nodes - data_rows}":
            each = case.ranks * case.count * case.size // (data_rows if case.puts else case.nodes)
            pairs = itertools.permutations(range(case.nodes), 2)
            return Flows({(source, target): each for source, target in pairs})
    sys.exit(
        "--copies 0 needs a job in which every node has a fragment of each block: try --nodes 12"
    )


def busiest_link(flows: Flows) -> int:
    loads = Counter[tuple[str, int]]()
    for (source, target), count in flows.items():
        loads.update({("out", source): count, ("in", target): count})
    return max(loads.values())


def burst(job: Job, way: str, puts: bool) -> Burst:
    began = time.monotonic()
    order = {"keys": "burst", "way": way, "puts": puts, "seconds": PATIENCE - 10}
    orders = [(caller, caller.order("burst", **order)) for caller in job.ranks.values()]
    answers = [caller.answer(number) for caller, number in orders]
    return Burst(
        max(answer["ended"] for answer in answers) - began,
        max(answer["longest"] for answer in answers),
        sum((Counter(answer["endings"]) for answer in answers), Counter[str]()),
    )


def measure(case: Case, way: str, retry_for: float, setup: Setup) -> bool:
    """Prints one line. Returns whether the burst met its target."""
    each = case.count * case.size
    flows = Flows() if case.copies else coded_flows_of(case, setup)
    with staged(case, setup) as job:
        job.launch(retry_for=f"{retry_for:g}")
        count, size = (1, each) if way == "array" else (case.count, case.size)
        for rank, caller in job.ranks.items():
            caller.do("keys", keys="burst", names=names_of(rank, count), size=size)
        if not case.puts:
            burst(job, way, puts=True)
        if case.copies:
            flows = flows_of(job, *((each // CHUNK, CHUNK) if way == "array" else (count, size)))
        job.links.shape()
        ours = burst(job, way, case.puts)
        sent, suspensions = job.links.sent_bytes() or 0, job.false_suspensions()
        job.links.unshape()
        left = count * len(job.ranks) - ours.endings["ok"]
        wrong = (burst(job, way, puts=False) if case.puts and not left else ours).endings["wrong"]
        for node in range(case.nodes):
            job.fail(node, "kill")
        job.links.shape()
        tcp = plain_tcp.seconds_for(job.links, flows)
        tcp_sent = job.links.sent_bytes() or 1
        limit = busiest_link(flows) / job.links.payload_rate
    is_met = ours.seconds <= MOST_SLOWDOWN * tcp and not (left or wrong or suspensions)
    print(
        f"{' ' if is_met else '!'} {case.link:>5} {way:6} retry_for={retry_for:<3g}"
        f" {ours.seconds:5.1f} s, TCP {tcp:5.1f} s, ratio {ours.seconds / tcp:.2f};"
        f" links' limit {limit:.1f} s; bytes {sent / tcp_sent:.2f} of TCP's;"
        f" longest {ours.longest:.1f} s; {ours.endings['unavailable']} unavailable,"
        f" {ours.endings['unknown']} unknown, {left} left, {wrong} wrong, {suspensions} suspended",
        flush=True,
    )
    return is_met


def arguments() -> argparse.Namespace:
    parser = parser_for(__doc__)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--ranks", type=int, default=8, help="on each node")
    parser.add_argument("--copies", type=int, default=4)
    parser.add_argument("--blocks", type=int, default=3, help="of each rank")
    parser.add_argument("--block-mib", type=float, default=8)
    parser.add_argument("--memory-mib", type=int, default=4096, help="each rank's budget")
    parser.add_argument("--queue-ms", type=int, default=20)
    parser.add_argument("--op", choices=["put", "get"], default="put")
    parser.add_argument("--links", nargs="+", default=["800m"], help="bits a second: 80m, 2.5g")
    ways = ["singly", "batch", "array"]
    parser.add_argument("--ways", nargs="+", choices=ways, default=ways)
    parser.add_argument("--retry-for", type=float, nargs="+", default=[0, 60], help="seconds")
    return parser.parse_args()


def count_misses(options: argparse.Namespace, setup: Setup) -> int:
    misses = 0
    for link, way, retry_for in itertools.product(options.links, options.ways, options.retry_for):
        case = Case(
            "bursts",
            link=link,
            queue=options.queue_ms,
            nodes=options.nodes,
            ranks=options.ranks,
            copies=options.copies,
            memory=options.memory_mib * MIB,
            op=options.op,
            size=int(options.block_mib * MIB),
            count=options.blocks,
        )
        misses += not measure(case, way, retry_for, setup)
    return misses


if __name__ == "__main__":
    sys.exit(exit_code_of(count_misses, arguments()))
