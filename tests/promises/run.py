#!/usr/bin/env python3
"""Checks Holdfast's promises from outside. README.md explains."""

from __future__ import annotations

import argparse
import fnmatch
import json
import multiprocessing
import os
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

import checks
import forged
import scenarios
from cables import NoNamespace
from job import Stuck
from record import NEVER
from trial import Trial

HERE = Path(__file__).resolve().parent
HEADING = (
    f"{'scenario':<24}{'verdict':<9}{'calls':>8}{'errors':>8}{'kills':>7}{'pauses':>7}"
    f"{'longest':>9}{'usable':>8}{'MiB':>6}{'took':>6}"
)


@dataclass
class Report:
    name: str
    line: str = ""
    breaches: dict[str, list[str]] = field(default_factory=dict)
    outcomes: Counter[str] = field(default_factory=Counter)
    forgeries: Counter[tuple[str, bool]] = field(default_factory=Counter)


def play(task: tuple[str, int, Path, bool]) -> Report:
    name, seed, root, forges = task
    began = time.monotonic()
    trial, report = Trial(root / f"{name}-{seed}", f"{name}-{seed}"), Report(f"{name}-{seed}")
    try:
        scenarios.ALL[name](trial)
    except (Stuck, NoNamespace) as error:
        trial.breaches.append(f"could not be played to its end: {error}")
    finally:
        records = [job.finish() for job in trial.jobs] + trial.histories

    report.breaches["scenario"] = trial.breaches
    longest, usable = 0.0, 0.0
    for record in records:
        checker = checks.Checks(record)
        for check_name, check in checks.ALL.items():
            report.breaches.setdefault(check_name, []).extend(check(checker))
        report.outcomes.update(f"{call.op} {call.status}" for call in record.calls)
        timed = [c for c in record.calls if c.op not in checks.UNTIMED and c.end < NEVER]
        timed = [call for call in timed if call.timeout <= checks.CALL_SECONDS]
        longest = max([longest, *(checker.running_time(call, call.end) for call in timed)])
        usable = max([usable, *checker.recovery_times()])
        for forgery, is_caught in forged.verdicts(record, trial.dice) if forges else ():
            report.forgeries[forgery, is_caught] += 1
            trial.demand(is_caught, f"the checks accept this record with {forgery}")
    report.breaches = {check: found for check, found in report.breaches.items() if found}

    processes = [process for record in records for process in record.processes]
    errors = sum(n for what, n in report.outcomes.items() if what.endswith(("known", "available")))
    report.line = (
        f"{name:<24}{'BROKEN' if report.breaches else 'kept':<9}"
        f"{sum(report.outcomes.values()):>8}{errors:>8}"
        f"{sum(process.killed_at < NEVER for process in processes):>7}"
        f"{sum(len(process.pauses) for process in processes):>7}{longest:>9.3f}{usable:>8.2f}"
        f"{max((process.memory_peak >> 20 for process in processes), default=0):>6}"
        f"{time.monotonic() - began:>6.0f}"
    )
    if trial.reached:
        counts = (f"{what} {count}" for what, count in sorted(trial.reached.items()))
        report.line += f"\n  seed {seed} reached " + ", ".join(counts)
    if report.breaches:
        (trial.folder / "breaches.json").write_text(json.dumps(report.breaches, indent=1))
    else:
        shutil.rmtree(trial.folder)
    return report


def parse_arguments() -> argparse.Namespace:
    listing = "\n".join(f"  {name:<24}{play.__doc__}" for name, play in scenarios.ALL.items())
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog=f"scenarios:\n{listing}",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("names", nargs="*", metavar="SCENARIO", help="or a pattern; default: all")
    parser.add_argument("--quick", action="store_true", help="the self-test and one short scenario")
    parser.add_argument("--build", type=Path, default=HERE.parents[1] / "build")
    parser.add_argument("--seed", type=int, default=1, help="picks the victims and the moments")
    parser.add_argument("--repeat", type=int, default=1, help="with the following seeds")
    parser.add_argument("--forge", action="store_true", help="also check forged copies of records")
    jobs = max(2, len(os.sched_getaffinity(0)) // 8)
    parser.add_argument("--jobs", type=int, default=jobs, help="scenarios at once")
    arguments = parser.parse_args()
    matches = {name: fnmatch.filter(scenarios.ALL, name) for name in arguments.names}
    if unknown := [name for name, found in matches.items() if not found]:
        parser.error(f"no scenario {unknown[0]!r}; --help lists them")
    arguments.names = list(dict.fromkeys(name for found in matches.values() for name in found))
    if not (arguments.build / "python" / "holdfast").is_dir():
        parser.error(f"{arguments.build} has no Python package; run ./run.sh build")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    os.environ["HOLDFAST_BUILD"] = str(arguments.build.resolve())
    os.environ["PYTHONPATH"] = str(arguments.build.resolve() / "python")
    os.environ["PATH"] = f"{arguments.build.resolve() / 'bin'}:{os.environ['PATH']}"
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(1024, hard_limit), hard_limit))
    if not arguments.names and subprocess.call([sys.executable, "-B", HERE / "doctored.py"]):
        return 1

    names = arguments.names or (["quick"] if arguments.quick else list(scenarios.ALL))
    root = Path(tempfile.mkdtemp(prefix="holdfast-promises-"))
    seeds = range(arguments.seed, arguments.seed + arguments.repeat)
    tasks = [(name, seed, root, arguments.forge) for seed in seeds for name in names]
    outcomes: Counter[str] = Counter()
    forgeries: Counter[tuple[str, bool]] = Counter()
    broken = 0
    print(HEADING, flush=True)
    # A process for each scenario, as one that has entered a network namespace stays there.
    with multiprocessing.Pool(arguments.jobs, maxtasksperchild=1) as pool:
        for report in pool.imap_unordered(play, tasks):
            outcomes += report.outcomes
            forgeries += report.forgeries
            broken += bool(report.breaches)
            print(report.line)
            for check, found in report.breaches.items():
                print(f"  {check}: {len(found)} in {root / report.name}")
                print(*(f"    {breach}" for breach in found[:3]), sep="\n")
            sys.stdout.flush()
    print("\n" + ", ".join(f"{what} {count}" for what, count in sorted(outcomes.items())))
    for forgery in forged.ALL if arguments.forge else ():
        caught, missed = forgeries[forgery, True], forgeries[forgery, False]
        print(f"forged {forgery}: caught {caught} of {caught + missed}")
    print(f"\n{broken} of {len(tasks)} scenarios broke a promise.")
    if not broken:
        root.rmdir()
    return int(broken > 0)


if __name__ == "__main__":
    sys.exit(main())
