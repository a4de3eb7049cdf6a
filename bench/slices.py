#!/usr/bin/env python3
"""Measures what reading a part of an array moves and takes, and checks every answer.

    PYTHONPATH=build/python unshare -rn bench/slices.py

First single calls, from a rank and a guest. Then a cycle in which members put their states and
analysts read one region of every member: by slices, and with each region as a key of its own.
It counts all loopback bytes, so run it in a network namespace of its own, as above. It needs NumPy.
"""

import argparse
import itertools
import multiprocessing
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path
from typing import Any

import numpy

import holdfast

RANKS, MEMBERS, WORKERS, SIDE = 8, 16, 3, 960
Region = tuple[slice, slice]


def wire_bytes() -> int:
    lines = Path("/proc/net/dev").read_text().splitlines()
    return next(int(line.split(":")[1].split()[0]) for line in lines if "lo:" in line)


def measure(work: Callable[[], object]) -> tuple[float, int]:
    start, moved = time.perf_counter(), wire_bytes()
    work()
    return time.perf_counter() - start, wire_bytes() - moved


def check(truth: object) -> None:
    if not truth:
        raise RuntimeError("a wrong answer")


def single_calls(rank: holdfast.Store, guest: holdfast.Store) -> None:
    arrays: dict[str, Any] = {
        "flat": numpy.random.default_rng(1).random((1000, 1000)),
        "deep": numpy.random.default_rng(2).random((60, 512, 512), "f4"),
    }
    for (name, array), number in itertools.product(arrays.items(), range(4)):
        rank.put_array(f"{name}/{number}", array)

    def sliced(name: str, index: Any) -> Callable[[Any, int], object]:
        return lambda store, n: (store.get_array(f"{name}/{n}", index) == arrays[name][index]).all()

    first_row = arrays["flat"][0].tobytes()
    calls: dict[str, Callable[[Any, int], object]] = {
        "in, of 8 MB": lambda store, n: f"flat/{n}" in store,
        "one element": sliced("flat", (5, 7)),
        "32 x 32, 8 KB": sliced("flat", numpy.s_[64:96, 64:96]),
        "a column, 8 KB": sliced("flat", numpy.s_[:, 7]),
        "every other, 4 MB": sliced("flat", numpy.s_[:, ::2]),
        "all 8 MB": sliced("flat", ...),
        "240 B column of 63 MB": sliced("deep", numpy.s_[:, 5, 7]),
        "8 KB tile of 63 MB": sliced("deep", numpy.s_[9, :32, :64]),
        "stat": lambda store, n: store.stat(f"flat/{n}").shape == (1000, 1000),
        "wait_version": lambda store, n: store.wait_version(f"flat/{n}"),
        "get_range, 8 KB": lambda store, n: store.get_range(f"flat/{n}", 0, 8000).view == first_row,
    }
    print(f"{'Medians':24}{'rank: us':>10}{'bytes':>11}{'guest: us':>11}{'bytes':>11}")
    for name, call in calls.items():
        print(f"{name:23}", end="")
        for store in rank, guest:
            runs = [
                measure(partial(lambda f, *a: check(f(*a)), call, store, n % 4)) for n in range(40)
            ]
            seconds, moved = (statistics.median(each) for each in zip(*runs))
            print(f"{seconds * 1e6:11.0f}{moved:11.0f}", end="")
        print(flush=True)
    for name in arrays:
        rank.erase_prefix(name).wait()


@cache
def guest_of(job: str) -> holdfast.Store:
    return holdfast.attach(job, retry_for=60)


@cache
def state_of(member: int) -> Any:
    return numpy.random.default_rng(member).random((SIDE, SIDE))


def tile_key(member: int, region: Region) -> str:
    return f"cycle/tile/{member}/{region[0].start}/{region[1].start}"


def forecast(job: str, tiles: list[Region], member: int) -> None:
    for region in tiles:
        guest_of(job).put_array(tile_key(member, region), state_of(member)[region])
    if not tiles:
        guest_of(job).put_array(f"cycle/state/{member}", state_of(member))


def analyse(job: str, is_tiled: bool, region: Region) -> None:
    for member in range(MEMBERS):
        key = tile_key(member, region) if is_tiled else f"cycle/state/{member}"
        got = guest_of(job).get_array(key, None if is_tiled else region)
        check((got == state_of(member)[region]).all())


def cycles(job: str, rounds: int) -> None:
    print(f"\n{MEMBERS} members of 7.4 MB. Milliseconds: median (range)")
    with multiprocessing.get_context("spawn").Pool(WORKERS) as pool:
        for cuts in 4, 16:
            bands = [slice(at, at + SIDE // cuts) for at in range(0, SIDE, SIDE // cuts)]
            regions = list(itertools.product(bands, bands))
            runs: dict[bool, list[tuple[float, ...]]] = {False: [], True: []}
            for _, is_tiled in itertools.product(range(rounds + 1), runs):
                put = partial(forecast, job, regions if is_tiled else [])
                writing, written = measure(partial(pool.map, put, range(MEMBERS), 1))
                reading, read = measure(
                    partial(pool.map, partial(analyse, job, is_tiled), regions, 1)
                )
                runs[is_tiled].append((writing, reading, writing + reading, written, read))
                guest_of(job).erase_prefix("cycle/").wait()
            for is_tiled, (_warm_up, *rest) in runs.items():
                columns = [sorted(column) for column in zip(*rest)]
                print(f"{len(regions):3} regions, {'tiled ' if is_tiled else 'sliced'}:", end="")
                for name, each in zip(("put", "read", "cycle"), columns):
                    middle = statistics.median(each)
                    print(
                        f" {name} {middle * 1e3:.0f} ({each[0] * 1e3:.0f}-{each[-1] * 1e3:.0f}),",
                        end="",
                    )
                print(
                    " MB put and read",
                    *(f"{statistics.median(each) / 1e6:.0f}" for each in columns[3:]),
                )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--only", choices=("calls", "cycles"))
    arguments = parser.parse_args()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as job:
        shared = {"dir": job, "size": RANKS, "address": "127.0.0.1", "memory": "1GiB", "log": "off"}
        own, *others = (
            {**shared, "rank": rank, "node": f"n{rank}", "domain": f"d{rank % 4}"}
            for rank in range(RANKS)
        )
        serve = "import holdfast; holdfast.open(**{}).close()"
        servers = [subprocess.Popen([sys.executable, "-c", serve.format(each)]) for each in others]
        options: dict[str, Any] = own
        store = holdfast.open(**options, retry_for=60)
        try:
            if arguments.only != "cycles":
                single_calls(store, guest_of(job))
            if arguments.only != "calls":
                cycles(job, arguments.rounds)
        finally:
            store.close()
            for server in servers:
                server.wait()


if __name__ == "__main__":
    main()
