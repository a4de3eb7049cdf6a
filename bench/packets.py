#!/usr/bin/env python3
"""Counts the TCP segments of a call, for several builds in turn.

    unshare -rn bench/packets.py --runs 3 --build old/bin/holdfast --build build/bin/holdfast -- \\
        --mode open --ranks 80 --ranks-per-node 8 --copies 5 --links 64 --keys 20000

What follows `--` goes to `holdfast bench`. The kernel counts all segments of a network namespace,
so run this in one of its own, as above.
"""

import argparse
import json
import shlex
import statistics
import subprocess
import time
from pathlib import Path

SAMPLES_A_SECOND = 4
# The job takes some time to end after its load has.
ENDING_SAMPLES = 6


def counter(file: str, section: str, name: str) -> int:
    lines = Path("/proc/net", file).read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith(f"{section}:"))
    return int(values[names.index(name)])


def run(build: str, seconds: int, options: list[str]) -> dict[str, float]:
    command = [*shlex.split(build), "bench", "--json", "--seconds", str(seconds), *options]
    samples = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as bench:
        while bench.poll() is None:
            segments = counter("snmp", "Tcp", "OutSegs")
            samples.append((time.time(), segments, counter("netstat", "TcpExt", "TCPOrigDataSent")))
            time.sleep(1 / SAMPLES_A_SECOND)
        report = bench.communicate()[0]
    if bench.returncode != 0:
        raise SystemExit(f"{shlex.join(command)} ended with status {bench.returncode}")
    load = json.loads(report)["load"]
    first, last = samples[1 - seconds * SAMPLES_A_SECOND], samples[-1 - ENDING_SAMPLES]
    calls = load["calls_per_s"] * (last[0] - first[0])
    return {
        "calls/s": load["calls_per_s"],
        "segments": (last[1] - first[1]) / calls,
        "with data": (last[2] - first[2]) / calls,
        "CPU us": load["cpu_us_per_call"],
        "p50 us": load["p50_us"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--build", action="append", required=True, help="a holdfast command")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=6, choices=range(3, 3601), metavar="3..3600")
    parser.add_argument("options", nargs="*")
    args = parser.parse_args()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    results: dict[str, list[dict[str, float]]] = {build: [] for build in args.build}
    for _ in range(args.runs):
        for build, runs in results.items():
            runs.append(run(build, args.seconds, args.options))
    for build, runs in results.items():
        medians = (f"{name} {statistics.median(r[name] for r in runs):.1f}" for name in runs[0])
        print(f"{build}: {', '.join(medians)}")


if __name__ == "__main__":
    main()
