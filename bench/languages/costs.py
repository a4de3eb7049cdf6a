"""Times the same calls from each language, in turn, and prints the median microseconds a call.

A job of one rank has no network, so it shows what a binding itself costs. Plain values and
arrays take turns on the same six keys, so they have the same holders. It needs NumPy.
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
SIZED = ("put", "get_into", "get", "put_array", "get_array", "checkpoint put", "checkpoint get")
# On a part with a field of that size and one of 4 bytes. A start is timed without its wait.
ON_FIELDS = (
    "start_put",
    "start_put_fields",
    "put_fields",
    "get_field",
    "get_file",
    "small field",
    "field_names",
    "parts_of",
    "put_file",
)
ON_RECORDS = ("append", "read 6 records", "trim 1 record")  # Which have at most 16 KiB.
ON_TASKS = ("claim", "claim and finish")
ON_PARTS = (
    "slice of 100 B",
    "stat",
    "confined",
    "confined put",
    "range of 100 B",
    "range of half",
    "wait_version",
)
CALLS = (
    "barrier",
    *SIZED,
    "latest",
    "put_if",
    "add",
    *ON_TASKS,
    *ON_FIELDS,
    "6 results",
    *ON_RECORDS,
    *ON_PARTS,
)
# Ranks, bytes in a value, and calls.
CASES = ((1, 200, 12_000), (6, 200, 600), (6, 100_000, 300), (6, 3_000_000, 48), (6, 40_000_000, 6))


def microseconds(build: Path, program: list[str], ranks: int, size: int, count: int) -> list[float]:
    launch = [f"{build}/bin/holdfast", "run", "--quiet", "--nodes", str(ranks), "--"]
    environment = {**os.environ, "PYTHONPATH": f"{build}/python", "HOLDFAST_LOG": "off"}
    with tempfile.TemporaryDirectory() as scratch:  # For the restart file.
        command = [*launch, *program, str(size), str(count)]
        output = subprocess.check_output(command, env=environment, cwd=scratch)
    return [float(seconds) / count * 1e6 for seconds in output.split()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=HERE.parents[1] / "build")
    parser.add_argument("--rounds", type=int, default=9)
    arguments = parser.parse_args()
    arguments.build = arguments.build.resolve()
    programs = {name: [f"{arguments.build}/bin/calls_{name}"] for name in ("cpp", "c", "fortran")}
    programs["python"] = [sys.executable, f"{HERE}/calls.py"]

    print("ranks    bytes call             " + "".join(f"{name:>10}" for name in programs))
    for ranks, size, count in CASES:
        rounds = [
            [
                microseconds(arguments.build, program, ranks, size, count)
                for program in programs.values()
            ]
            for _ in range(arguments.rounds)
        ]
        for index, call in enumerate(CALLS):
            if size > CASES[0][1] and call not in SIZED + ON_FIELDS + ON_RECORDS + ON_PARTS:
                continue
            medians = [statistics.median(run[index] for run in runs) for runs in zip(*rounds)]
            figures = "".join(f"{median:10.1f}" for median in medians)
            print(f"{ranks:5} {size:8} {call:17}{figures}", flush=True)


if __name__ == "__main__":
    main()
