#!/usr/bin/env python3
"""Runs Holdfast and a Valkey cluster in turn, on the same cores, with the same calls and checks.

First a sweep finds each system's best set-up for each case, and then those alternate for several
rounds. Every run is kept in the output folder. Choose the cores with taskset.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

from results import PEER, VALUE_BYTES, Row, plot, read_rows, table
from valkey_cluster import Cluster, start_cluster

CASES = {
    "small-32": "--in-flight 32",
    "small-1": "--in-flight 1",
    "step": "--mode step --block-size 1MiB",
    # So few keys that nearly every get repeats an earlier one.
    "reget-1m": "--gets 1 --value-size 1MiB --skew 0 --in-flight 4 --keys 128",
} | {
    f"{call}-{name}": f"--gets {gets} --value-size {size} --skew 0 --in-flight {depth}"
    for call, gets in (("put", 0), ("get", 1))
    for (name, size), depth in zip(VALUE_BYTES.items(), (16, 4, 2), strict=True)
}


def variants(case: str, system: str) -> list[str]:
    """The ways to drive a system: b is --batches, s is --split."""
    if case != "small-32":
        return [""]
    return ["", "b", "s", "bs"] if system == PEER else ["", "b"]


@dataclass(frozen=True)
class Bench:
    programs: Path
    server: str
    clients: int
    seconds: float
    ranks_per_node: int
    earlier_programs: Path | None = None

    def run(self, case: str, system: str, setup: str, cluster: Cluster | None = None) -> Row:
        """A set-up is a variant, after "SHARDSxTHREADS/" for Valkey."""
        if cluster:
            cluster.empty()
            command = [f"{self.programs}/bench_valkey"]
            command += ["--ports", ",".join(map(str, cluster.ports))]
            command += ["--servers", ",".join(map(str, cluster.processes))]
        elif system == "tcp":
            command = [f"{self.programs}/bench_tcp"]
        else:
            programs = self.earlier_programs if system == "old3" else self.programs
            command = [f"{programs}/holdfast", "bench"]
            if self.ranks_per_node > 1:
                command += [f"--ranks-per-node={self.ranks_per_node}"]
            command += [] if system == "hf" else ["--copies", "3"]
        command += [*CASES[case].split(), "--json", f"--ranks={self.clients}"]
        command += [f"--seconds={self.seconds}", f"--warm-up={self.seconds / 4}"]
        command += [{"b": "--batches", "s": "--split"}[flag] for flag in setup.rpartition("/")[2]]
        limit = 60 + 2 * self.seconds
        finished = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=limit)
        if finished.returncode != 0:
            sys.exit(f"{case} failed on {system}: {finished.stdout}")
        load = json.loads(finished.stdout)["load"]
        cpu_us = round(load.get("cpu_us_per_call", 0), 1)
        return Row(case, system, setup, round(load["calls_per_s"]), round(load["p99_us"]), cpu_us)

    def run_peer(self, shape: str, trials: list[tuple[str, str]]) -> Iterator[Row]:
        shards, io_threads = map(int, shape.split("x"))
        with start_cluster(self.server, shards, io_threads) as cluster:
            for case, variant in trials:
                yield self.run(case, PEER, f"{shape}/{variant}", cluster)

    def sweep(self, cases: list[str], shapes: list[str]) -> Iterator[Row]:
        for shape in shapes:
            yield from self.run_peer(shape, [(c, v) for c in cases for v in variants(c, PEER)])
        for case in cases:
            if len(choices := variants(case, "hf3")) > 1:
                yield from (self.run(case, "hf3", variant) for variant in choices)

    def round(self, cases: list[str], swept: list[Row]) -> Iterator[Row]:
        best = {(r.case, r.system): r.setup for r in sorted(swept, key=lambda r: r.calls_per_s)}
        trials_by_shape: dict[str, list[tuple[str, str]]] = {}
        for case in cases:
            shape, _, variant = best[case, PEER].partition("/")
            trials_by_shape.setdefault(shape, []).append((case, variant))
        for shape, trials in trials_by_shape.items():
            yield from list(self.run_peer(shape, trials))
            for case, _ in trials:
                for system in self.systems(case):
                    yield self.run(case, system, best.get((case, "hf3"), ""))

    def systems(self, case: str) -> list[str]:
        """Those that run the case after Valkey."""
        systems = ["old3"] if self.earlier_programs else []
        systems += ["hf3", "hf"]
        if case.startswith("get"):
            systems.append("tcp")
        return systems


def keep(rows: Iterator[Row], path: Path) -> None:
    for row in rows:
        print(row.line(), flush=True)
        with path.open("a") as file:
            print(row.line(), file=file)


def level_the_network() -> None:
    """Holdfast's sockets avoid BBR, which is slow on loopback. Valkey has no such setting, so
    where BBR is the default this starts again in a network namespace that uses Reno."""
    setting = "/proc/sys/net/ipv4/tcp_congestion_control"
    if Path(setting).read_text().startswith("bbr"):
        script = f'ip link set lo up && echo reno > {setting} && exec "$@"'
        inside = ["sh", "-c", script, "sh", sys.executable, *sys.argv]
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", *inside])


def parse_arguments() -> argparse.Namespace:
    cores = len(os.sched_getaffinity(0))
    root = Path(__file__).resolve().parent.parent
    sizes = ((4, 1), (8, 1), (16, 1), (32, 1), (1, 16), (2, 8), (4, 4), (8, 2))  # For 32 cores.
    shapes = dict.fromkeys(
        f"{max(shards * cores // 32, 1)}x{min(threads, cores)}" for shards, threads in sizes
    )
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--build", type=Path, default=root / "build", help="Holdfast's build folder")
    add("--earlier", type=Path, help="the build folder of another version, to run in turn as well")
    add("--server", default=shutil.which("valkey-server") or "redis-server", help="the peer")
    add("--out", type=Path, default=root / "build/compare", help="its sweep.csv is reused")
    add("--cases", nargs="+", choices=CASES, default=list(CASES))
    add("--clients", type=int, default=2 * cores, help="client processes, and Holdfast's ranks")
    add("--ranks-per-node", type=int, default=1, help="Holdfast's ranks that count as one node")
    add("--seconds", type=float, default=4, help="the length of a run; half that in the sweep")
    add("--rounds", type=int, default=3, help="added to those in rounds.csv")
    add(
        "--shapes",
        nargs="+",
        default=list(shapes),
        help="Valkey's SHARDSxTHREADS to sweep",
    )
    return parser.parse_args()


def main() -> None:
    given = parse_arguments()
    if not shutil.which(given.server):
        sys.exit("no valkey-server or redis-server: install one, or name it with --server")
    level_the_network()
    os.environ["HOLDFAST_LOG"] = "off"
    given.out.mkdir(parents=True, exist_ok=True)
    sweep, rounds = given.out / "sweep.csv", given.out / "rounds.csv"
    sweep.touch()
    swept = {row.case for row in read_rows(sweep)}
    earlier = given.earlier / "bin" if given.earlier else None
    programs = given.build / "bin"
    bench = Bench(
        programs, given.server, given.clients, given.seconds, given.ranks_per_node, earlier
    )
    if fresh := [case for case in given.cases if case not in swept]:
        brief = replace(bench, seconds=given.seconds / 2)
        keep(brief.sweep(fresh, given.shapes), sweep)
    for _ in range(given.rounds):
        keep(bench.round(given.cases, read_rows(sweep)), rounds)
    if rounds.exists():
        print(table(read_rows(rounds)))
        if shutil.which("gnuplot"):
            plot(read_rows(rounds), given.out / "compare.svg")
        else:
            print("Install gnuplot and repeat with --rounds 0 for a plot.")


if __name__ == "__main__":
    main()
