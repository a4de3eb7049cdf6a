#!/usr/bin/env python3
"""Runs `holdfast chaos` on 16 one-rank nodes whose links are full, cut, narrow or half broken.

    bench/bad_links.py                      # every kind of bad link, 3 times
    bench/bad_links.py --runs 1 two-chassis

It needs root, iproute2 and nftables, and changes only the job's own network namespaces.
"""

import argparse
import json
import random
import re
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Report = dict[str, Any]

NODES = 16
FRAME = 1514
BEGINS = 6  # Seconds into the load.
SMALL = "--rate 8 --probe-rate 2 --blocks 0 --block-rate 0"
LARGE = "--rate 8 --probe-rate 2 --blocks 64MiB --block-rate 0.6"


def address(node: int) -> str:
    return f"10.200.0.{node + 1}"


class Run:
    """One job. `holdfast chaos` itself runs in the namespace of the job's router."""

    def __init__(self, holdfast: Path, seed: int) -> None:
        self.holdfast, self.seed = holdfast, seed
        self.log = ""

    def start(self, options: str, seconds: int, ranks_per_node: int = 1) -> None:
        self._errors = Path(tempfile.mkstemp()[1])
        shape = f"--nodes {NODES} --ranks-per-node {ranks_per_node}"
        job = f"{shape} --ledger 100 --json --seconds {seconds}"
        with self._errors.open("w") as errors:
            self._chaos = subprocess.Popen(
                [self.holdfast, "chaos", f"--seed={self.seed}", *job.split(), *options.split()],
                stdout=subprocess.PIPE,
                stderr=errors,
            )
        while not (found := re.search(r"Unix time ([0-9.]+)\n", self._errors.read_text())):
            if self._chaos.poll() is not None:
                raise RuntimeError(self._errors.read_text())
            time.sleep(0.05)
        self._began = float(found[1])
        self._router = self._chaos.pid
        self._nodes = {}
        for task in Path(f"/proc/{self._router}/task").iterdir():
            for child in map(int, (task / "children").read_text().split()):
                if here := re.search(r"10\.200\.0\.(\d+)/32", self._do(child, "ip -4 address")):
                    self._nodes[int(here[1]) - 1] = child

    def at(self, second: float) -> None:
        time.sleep(max(self._began + second - time.time(), 0))

    def finish(self) -> Report:
        report: Report = json.loads(self._chaos.communicate()[0])
        self.log = self._errors.read_text()
        self._errors.unlink()
        return report

    def drop(self, rules: list[str], fate: str = "drop") -> None:
        body = "".join(f"{rule} {fate}\n" for rule in rules)
        chain = f"chain faults {{\ntype filter hook forward priority 1;\n{body}}}"
        table = f"table ip bad\nflush table ip bad\ntable ip bad {{\n{chain}\n}}\n"
        self._do(self._router, "nft -f -", table)

    def shape(self, nodes: list[int], discipline: str) -> None:
        """Sets it on both directions of each node's link."""
        ports = "".join(f"qdisc replace dev port{node} root {discipline}\n" for node in nodes)
        self._do(self._router, "tc -batch -", ports)
        for node in nodes:
            self._do(self._nodes[node], f"tc qdisc replace dev eth0 root {discipline}")

    def packets_a_second(self, first: float, last: float) -> float:
        """What the router sends to a node, on average, between those seconds of the load."""

        def count(second: float) -> tuple[int, float]:
            self.at(second)
            links = json.loads(self._do(self._router, "ip -json -stats link"))
            return sum(link["stats64"]["tx"]["packets"] for link in links), time.time()

        (before, began), (after, ended) = count(first), count(last)
        return (after - before) / (ended - began) / NODES

    def use_small_frames(self) -> None:
        """A limit on packets drops any that is larger than its burst."""
        for pid in self._nodes.values():
            self._do(pid, "ip link set eth0 mtu 1500 gso_max_segs 1")

    def limit_packets(self, rate: float) -> None:
        limit = f"rate {rate * FRAME:.0f}bps burst {2 * FRAME} limit {1000 * FRAME}"
        self.shape([*range(NODES)], f"handle 1: stab mpu {FRAME} tbf {limit}")

    @staticmethod
    def _do(pid: int, command: str, text: str = "") -> str:
        words = ["nsenter", f"--net=/proc/{pid}/ns/net", *command.split()]
        return subprocess.run(words, input=text, text=True, check=True, capture_output=True).stdout


def verdict(report: Report) -> Report:
    kept = {"ok": report["ok"]} | ({} if report["ok"] else {"examples": report["examples"]})
    return {"errors": report["healthy_errors"]} | kept


def fill_links(run: Run, options: str, seconds: int) -> float:
    run.start(f"{SMALL} {options}", seconds)
    run.use_small_frames()
    rate = run.packets_a_second(1, 3) / 0.8
    run.limit_packets(rate)
    return rate


def chassis_returns(run: Run) -> Report:
    rate = fill_links(run, f"--fault partition:domain=1@{BEGINS}+20", BEGINS + 30)
    run.at(BEGINS + 30)
    run.limit_packets(100 * rate)
    report = run.finish()
    stalls = [round(phase["small_stall_ms"]) for phase in report["phases"]]
    healthy = report["healthy_suspensions"]
    return {"packets": round(rate), "stalls_ms": stalls, "suspended": healthy} | verdict(report)


def half_speed(run: Run) -> Report:
    rate = fill_links(run, "", BEGINS + 16)
    for second, share in ((BEGINS, 0.5), (BEGINS + 10, 1), (BEGINS + 16, 100)):
        run.at(second)
        run.limit_packets(rate * share)
    report = run.finish()
    tick = report["tick_ms"] / 1000
    late = [n for n, each in enumerate(report["ticks"]) if each["errors"] or each["p99_ms"] > 500]
    calm = max((late[-1] + 1) * tick - BEGINS - 10, 0) if late else 0
    return {
        "packets": round(rate),
        "calm_after_s": round(calm, 2),
        "stall_ms": round(report["calm_stall_ms"]),
        "suspended": report["healthy_suspensions"],
    } | verdict(report)


def for_12_seconds(run: Run, load: str, apply: Callable[[bool], None], at: int = BEGINS) -> Report:
    run.start(load, at + 16)
    for second, is_on in ((at, True), (at + 12, False)):
        run.at(second)
        apply(is_on)
    report = run.finish()
    views = [view for view in report["views"] if 0 < view["at_ms"] - 1000 * at < 12_000]
    times = [round(v["at_ms"] / 1000 - at, 2) for v in views if v["newly_suspended"]]
    return {
        "suspensions_at_s": times,
        "views": len(views),
        "ranks_out": sum(view["newly_suspended"] for view in views),
        "small_stall_ms": round(max(tick["small_stall_ms"] for tick in report["ticks"])),
        "reasons": sorted(set(re.findall(r"suspended,? (?:as|for) (\w+ ?\w*)", run.log))),
    } | verdict(report)


def dropping(run: Run, load: str, rules: list[str], at: int = BEGINS) -> Report:
    return for_12_seconds(run, load, lambda is_on: run.drop(rules if is_on else []), at)


def cutting(run: Run, pairs: list[list[int]]) -> Report:
    ends = [map(address, way) for pair in pairs for way in (pair, pair[::-1])]
    load = "--blocks 0 --block-rate 0"
    return dropping(run, load, [f"ip saddr {one} ip daddr {other}" for one, other in ends])


def twelve_pairs(run: Run) -> Report:
    dice = random.Random(run.seed)
    return cutting(run, [dice.sample(range(NODES), 2) for _ in range(12)])


def large_packets(run: Run, at: int = BEGINS) -> Report:
    rule = f"ip daddr {address(run.seed)} meta length > 1400"
    return dropping(run, f"{LARGE} --largest-block 1MiB", [rule], at)


def narrow_link(run: Run) -> Report:
    def apply(is_on: bool) -> None:
        run.shape([run.seed], "tbf rate 20mbit burst 80kb limit 500kb" if is_on else "pfifo")

    return for_12_seconds(run, LARGE, apply)


def resets(run: Run) -> Report:
    """Seven bursts of 3 s. The figure is the longest wait that ended in the 5 s after each."""
    starts = range(1, 57, 8)
    run.start("--blocks 0 --block-rate 0", 57)
    for second in starts:
        run.at(second)
        run.drop(["tcp flags & rst == 0 numgen random mod 100 < 2"], "reject with tcp reset")
        run.at(second + 3)
        run.drop([])
    report = run.finish()
    stalls = [(n * report["tick_ms"] / 1000, each) for n, each in enumerate(report["ticks"])]
    longest = [
        round(max(each["small_stall_ms"] for at, each in stalls if second + 3 <= at < second + 8))
        for second in starts
    ]
    return {"stalls_ms": longest} | verdict(report)


ROWS: dict[str, Callable[[Run], Report]] = {
    "chassis-returns": chassis_returns,
    "half-speed": half_speed,
    "two-chassis": lambda run: cutting(run, [[a, b] for a in range(4) for b in range(4, 8)]),
    "twelve-pairs": twelve_pairs,
    "large-packets": large_packets,
    "large-packets-at-once": lambda run: large_packets(run, 0),
    "narrow-link": narrow_link,
    "resets": resets,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("rows", nargs="*", metavar="ROW", help=", ".join(ROWS))
    parser.add_argument("--runs", type=int, default=3, choices=range(1, NODES), metavar="N")
    parser.add_argument("--jobs", type=int, default=1, help="runs at a time")
    parser.add_argument("--holdfast", type=Path, default=Path("build/bin/holdfast"))
    parser.add_argument("--list", action="store_true", help="only print each row and seed")
    options = parser.parse_args()
    if unknown := set(options.rows) - set(ROWS):
        parser.error(f"no such row: {', '.join(sorted(unknown))}")
    cases = [(row, seed + 1) for row in options.rows or ROWS for seed in range(options.runs)]
    if options.list:
        print(*(f"{row} {seed}" for row, seed in cases), sep="\n")
        return
    with ThreadPoolExecutor(options.jobs) as pool:
        results = pool.map(lambda case: ROWS[case[0]](Run(options.holdfast, case[1])), cases)
        for (row, _), figures in zip(cases, results, strict=True):
            print(row, json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
