"""Times the same calls from each language, in turn, and prints the median microseconds a call.

A job of one rank has no network, so it shows what a binding itself costs.
"""

import argparse
import os
import statistics
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
CALLS = ("put", "get_into", "get")
# Ranks, bytes in a value, and calls.
CASES = ((1, 128, 200_000), (6, 64 << 10, 1500), (6, 1 << 20, 300), (6, 8 << 20, 50))


def microseconds(build: Path, program: list[str], ranks: int, size: int, count: int) -> list[float]:
    launch = [f"{build}/bin/holdfast", "run", "--quiet", "--nodes", str(ranks), "--"]
    environment = {**os.environ, "PYTHONPATH": f"{build}/python", "HOLDFAST_LOG": "off"}
    output = subprocess.check_output([*launch, *program, str(size), str(count)], env=environment)
    return [float(seconds) / count * 1e6 for seconds in output.split()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=HERE.parents[1] / "build")
    parser.add_argument("--rounds", type=int, default=9)
    arguments = parser.parse_args()
    programs = {name: [f"{arguments.build}/bin/calls_{name}"] for name in ("cpp", "c", "fortran")}
    programs["python"] = [sys.executable, f"{HERE}/calls.py"]

    print("ranks    bytes call     " + "".join(f"{name:>10}" for name in programs))
    for ranks, size, count in CASES:
        rounds = [
            [
                microseconds(arguments.build, program, ranks, size, count)
                for program in programs.values()
            ]
            for _ in range(arguments.rounds)
        ]
        for index, call in enumerate(CALLS):
            medians = [statistics.median(run[index] for run in runs) for runs in zip(*rounds)]
            print(f"{ranks:5} {size:8} {call:9}" + "".join(f"{median:10.2f}" for median in medians))


if __name__ == "__main__":
    main()
