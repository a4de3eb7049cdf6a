#!/usr/bin/env python3
"""Measures how long tests take and how many cores they use, and updates usage.txt. Needs `perf`.

usage: tests/schedule/measure.py [--jobs N] [--all] BUILD [PATTERN]
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

USAGE = Path(__file__).with_name("usage.txt")
HEADING = "# Written by measure.py: a test, its seconds, and its mean use in percent of a core.\n"
LEAST_SECONDS = 1  # Shorter tests are not worth a line.


def listed_tests(build, pattern):
    command = ["ctest", "--test-dir", build, "--show-only=json-v1", "--tests-regex", pattern]
    return json.loads(subprocess.check_output(command))["tests"]


def measure(test):
    properties = {each["name"]: each["value"] for each in test["properties"]}
    env = os.environ | dict(each.split("=", 1) for each in properties.get("ENVIRONMENT", []))
    # Unlike getrusage, perf also counts the processes that nobody waits for.
    with tempfile.NamedTemporaryFile("r") as counts:
        began = time.monotonic()
        code = subprocess.call(
            ["perf", "stat", "-x,", "-e", "task-clock", "-o", counts.name, *test["command"]],
            cwd=properties["WORKING_DIRECTORY"],
            env=env,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        seconds = time.monotonic() - began
        used_ms = float(next(line for line in counts if "task-clock" in line).split(",")[0])
    return test["name"], code, seconds, round(used_ms / 10 / seconds)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3))
    parser.add_argument("--all", action="store_true", help="also those that have a line")
    parser.add_argument("build")
    parser.add_argument("pattern", nargs="?", default=".")
    options = parser.parse_args()

    rows = dict(line.split(" ", 1) for line in USAGE.read_text().splitlines()[1:])
    tests = [
        test
        for test in listed_tests(options.build, options.pattern)
        if (options.all or test["name"] not in rows)
        and {"name": "DISABLED", "value": True} not in test["properties"]
    ]
    with ThreadPoolExecutor(options.jobs) as pool:
        for done in as_completed(pool.submit(measure, test) for test in tests):
            name, code, seconds, percent = done.result()
            print(f"{name}: exit code {code}, {seconds:.1f} s, {percent}%", flush=True)
            rows.pop(name, None)
            if seconds >= LEAST_SECONDS:
                rows[name] = f"{seconds:.0f} {percent}"
            USAGE.write_text(HEADING + "".join(f"{key} {rows[key]}\n" for key in sorted(rows)))


if __name__ == "__main__":
    main()
