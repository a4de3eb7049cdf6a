"""Runs cases, several at a time on cores of their own, and reports the worst of each."""

from __future__ import annotations

import argparse
import os
import queue
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import report
from .case import Case, parse
from .scenarios import SCENARIOS, check, run
from .stage import RunFailed, Setup
from .targets import misses, worst_of
from .trial import Figures

HERE = Path(__file__).resolve().parent


def cases_in(line: str) -> list[Case]:
    """A scenario, or the name of a list in cases/, and then settings that overrule its own."""
    name, _, settings = line.strip().partition(" ")
    if name in SCENARIOS:
        return parse(f"{name} {SCENARIOS[name][1]} {settings}")
    listing = HERE / "cases" / f"{name}.txt"
    if not listing.exists():
        raise ValueError(f"{name!r} is neither a scenario nor a list in {listing.parent}")
    lines = (text.partition("#")[0].strip() for text in listing.read_text().splitlines())
    cases = (case for text in lines if text for case in cases_in(f"{text} {settings}"))
    return list(dict.fromkeys(cases))


def run_all(cases: list[Case], setups: list[Setup]) -> list[tuple[Case, Figures]]:
    free: queue.SimpleQueue[Setup] = queue.SimpleQueue()
    for setup in setups:
        free.put(setup)

    def run_one(case: Case) -> tuple[Case, Figures]:
        setup, start = free.get(), time.monotonic()
        try:
            figures = run(case, setup)
        except (RunFailed, OSError, subprocess.CalledProcessError) as error:
            figures = {"failed": str(error)}
        finally:
            free.put(setup)
        figures["run_seconds"] = round(time.monotonic() - start)
        print(report.line(case, figures) + "\n", end="", flush=True)
        return case, figures

    pool = ThreadPoolExecutor(len(setups))
    try:
        return list(pool.map(run_one, cases))
    finally:
        pool.shutdown(cancel_futures=True)


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench/overload", description=__doc__)
    parser.add_argument(
        "case",
        nargs="+",
        help=f"{', '.join(SCENARIOS)}, or a list in cases/; then settings such as link=100m,1g",
    )
    parser.add_argument("--build", type=Path, default=HERE.parents[1] / "build")
    parser.add_argument("--library", type=Path, help="the build to measure, if another")
    parser.add_argument("--valkey", default="valkey-server", help="the server program")
    parser.add_argument("--repeat", type=int, default=1, help="runs of each case")
    parser.add_argument("--jobs", type=int, default=1, help="runs at a time; they divide the cores")
    parser.add_argument("--out", type=Path, action="append", default=[], help="a .json or .csv")
    parser.add_argument(
        "--log", action="store_true", help="show the jobs' events, and each depth tried"
    )
    parser.add_argument("--list", action="store_true", help="only print the cases")
    return parser.parse_args()


def main() -> int:
    options = arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the runs clean up.
    try:
        cases = cases_in(" ".join(options.case))
        for case in cases:
            check(case)
    except ValueError as error:
        sys.exit(f"bench/overload: {error}")
    if options.list:
        print(*cases, sep="\n")
        return 0
    cores = sorted(os.sched_getaffinity(0))
    if not 1 <= options.jobs <= len(cores):
        sys.exit(f"bench/overload: --jobs is from 1 to the {len(cores)} cores")
    each = len(cores) // options.jobs
    build, library = options.build.resolve(), (options.library or options.build).resolve()
    setups = [
        Setup(build, library, cores[job * each :][:each], options.valkey, options.log)
        for job in range(options.jobs)
    ]
    runs = run_all(cases * options.repeat, setups)
    for path in options.out:
        report.write(path, runs)
    if options.repeat > 1:
        print(f"\nThe worst of {options.repeat} runs:")
        for case in cases:
            print(report.line(case, worst_of([figures for ran, figures in runs if ran == case])))
    return int(any(misses(case, figures) for case, figures in runs))
