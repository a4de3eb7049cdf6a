"""Times the same calls from each language, in turn, and prints the median microseconds a call.

A job of one rank has no network, so it shows what a binding itself costs. Plain values and
arrays take turns on the same six keys, so they have the same holders. It needs NumPy.

Each program takes SIZE and COUNT. With a third argument it is a guest, and times no barrier.
"""

import argparse
import functools
import os
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
LANGUAGES = ("cpp", "c", "fortran", "python")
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
# Nodes, bytes in a value, and calls.
CASES = ((1, 200, 12_000), (6, 200, 600), (6, 100_000, 300), (6, 3_000_000, 48), (6, 40_000_000, 6))


def microseconds(
    arguments: argparse.Namespace, program: list[str], case: tuple[int, ...], is_guest: bool
) -> list[float]:
    nodes, size, count = case
    holdfast = f"{arguments.build}/bin/holdfast"
    shape = [f"--nodes={nodes}", f"--ranks-per-node={arguments.ranks_per_node}"]
    launch = [holdfast, "run", "--quiet", *shape, "--"]
    timed = [*program, str(size), str(count)]
    with tempfile.TemporaryDirectory() as scratch:  # For the restart file too.
        environment = os.environ | {
            "PYTHONPATH": f"{arguments.build}/python",
            "HOLDFAST_LOG": "off",
            "HOLDFAST_DIR": f"{scratch}/job",
            "HOLDFAST_TIMEOUT": "120",
        }
        run = functools.partial(subprocess.check_output, env=environment, cwd=scratch, text=True)
        if is_guest:
            with subprocess.Popen([*launch, holdfast, "serve"], env=environment):
                try:
                    # A guest passes no barrier, and would time the ranks' start.
                    time.sleep(nodes * arguments.ranks_per_node / 30)
                    output = "nan " + run(["env", "HOLDFAST_NODE=node0", *timed, "guest"])
                finally:
                    run([holdfast, "serve", "--stop"])
        else:
            # The other ranks only serve, so the smallest program will do for them.
            other = shlex.join([f"{arguments.build}/bin/calls_c", "1", str(count)])
            script = f'[ "$HOLDFAST_RANK" = 0 ] && exec {shlex.join(timed)}; exec {other}'
            output = run([*launch, "sh", "-c", script])
    return [float(seconds) / count * 1e6 for seconds in output.split()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--build", type=Path, default=HERE.parents[1] / "build")
    add("--rounds", type=int, default=9)
    add("--ranks-per-node", type=int, default=1)
    add("--guests", action="store_true", help="also time each language as a guest")
    add("--languages", nargs="+", choices=LANGUAGES, default=LANGUAGES)
    add("--case", type=int, nargs=3, action="append", metavar=("NODES", "BYTES", "CALLS"))
    arguments = parser.parse_args()
    arguments.build = arguments.build.resolve()
    programs = {name: [f"{arguments.build}/bin/calls_{name}"] for name in LANGUAGES}
    programs["python"] = [sys.executable, f"{HERE}/calls.py"]
    roles = (False, True) if arguments.guests else (False,)
    columns = [(name, is_guest) for name in arguments.languages for is_guest in roles]

    headings = "".join(f"{'as guest' if is_guest else name:>10}" for name, is_guest in columns)
    print(f"nodes    bytes call             {headings}")
    for case in arguments.case or CASES:
        nodes, size, _ = case
        rounds = [
            [microseconds(arguments, programs[name], case, is_guest) for name, is_guest in columns]
            for _ in range(arguments.rounds)
        ]
        for index, call in enumerate(CALLS):
            if size > CASES[0][1] and call not in SIZED + ON_FIELDS + ON_RECORDS + ON_PARTS:
                continue
            medians = [statistics.median(run[index] for run in runs) for runs in zip(*rounds)]
            figures = "".join(f"{median:10.1f}" for median in medians)
            print(f"{nodes:5} {size:8} {call:17}{figures}", flush=True)


if __name__ == "__main__":
    main()
