#!/usr/bin/python3
"""Runs `holdfast chaos` for hours, with a fault every minute and periodic snapshots, and restores
the last snapshot in a smaller job. Fails if a promise breaks, if the restored data differs from
what the audit read, or if memory, descriptors or p99 drift.
"""

from __future__ import annotations

import argparse
import contextlib
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

# Each with its length as a share of the period. The chassis stays away long enough to be replaced.
FAULTS = {
    "kill:random=1": 0.2,
    "pause:random=1": 0.33,
    "partition:domain=1": 0.6,
    "kill:group=2": 0.1,
    "slow:random=1": 0.33,
    "power:domain=2": 0.2,
}
MOST_GROWTH = {"memory, MB": 1.1, "descriptors": 1.1, "p99, ms": 1.5}
WORD_STEP = 0x9E3779B97F4A7C15  # Between the words of a value: see harness/load/workload.cpp.
SAMPLES_PER_PERIOD = 12
KINDS_BY_PREFIX = {"socket": "other sockets", "pipe": "pipes", "anon_inode": "events and timers"}


def script(rounds: int, period: float) -> Iterator[str]:
    faults = itertools.islice(itertools.cycle(FAULTS.items()), rounds * len(FAULTS))
    for index, (fault, share) in enumerate(faults):
        yield f"--fault={fault}@{(index + 0.2) * period:.1f}+{share * period:.1f}"
    for index in range(rounds):
        yield f"--burst={(index * len(FAULTS) + 0.3) * period:.1f}"
    yield f"--seconds={rounds * len(FAULTS) * period}"


def children_of(parent: int) -> list[str]:
    return Path(f"/proc/{parent}/task/{parent}/children").read_text().split()


def usage_of_children(parent: int) -> tuple[float, int]:
    """Gives their private and shared memory in MB, and their open descriptors."""
    kib = descriptors = 0
    for child in children_of(parent):
        with contextlib.suppress(OSError):  # A fault may have killed it meanwhile.
            lines = Path(f"/proc/{child}/smaps_rollup").read_text().splitlines()
            kib += sum(int(s.split()[1]) for s in lines if s.startswith(("Pss_Anon", "Pss_Shmem")))
            descriptors += len(os.listdir(f"/proc/{child}/fd"))
    return kib * 1024 / 1e6, descriptors


def connections_seen_by(pid: str) -> dict[str, tuple[str, str]]:
    """Gives the local and remote address of each established TCP socket in its namespace."""
    rows = map(str.split, Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:])
    return {f"socket:[{row[9]}]": (row[1], row[2]) for row in rows if row[3] == "01"}


def descriptors_by_kind(parent: int) -> Counter[str]:
    """Counts those of its children. A link is half open if none of them has its other end."""
    kinds: Counter[str] = Counter()
    links = set()
    for child in children_of(parent):
        with contextlib.suppress(OSError):  # A fault may have killed it meanwhile.
            connections = connections_seen_by(child)
            for descriptor in Path(f"/proc/{child}/fd").iterdir():
                with contextlib.suppress(FileNotFoundError):  # It was closed meanwhile.
                    target = str(descriptor.readlink())
                    if target in connections:
                        links.add(connections[target])
                    else:
                        kinds[KINDS_BY_PREFIX.get(target.partition(":")[0], "files")] += 1
    kinds.update("links" if link[::-1] in links else "half-open links" for link in links)
    return kinds


def medians_by_round(readings: Sequence[float], rounds: int) -> list[float]:
    edges = [len(readings) * index // rounds for index in range(rounds + 1)]
    return [statistics.median(readings[a:b]) for a, b in itertools.pairwise(edges)]


def drifts(name: str, readings: Sequence[float], rounds: int) -> bool:
    """Prints the median of each round of faults. The first warms up, so the second is the base."""
    medians = medians_by_round(readings, rounds)
    growth = medians[-1] / medians[1]
    print(f"{name}: {growth:.2f} times; by round:", *(f"{each:.6g}" for each in medians))
    return growth > MOST_GROWTH[name]


def compare_with_audit(history: Path) -> int:
    """Runs in each rank of the restored job."""
    import numpy

    import holdfast

    with holdfast.open(retry_for=30) as store, history.open() as lines:
        if store.rank != 0:
            return 0
        calls = (json.loads(line) for line in lines if '"audit"' in line)
        audit = {c["key"]: c.get("version", 0) for c in calls if c["status"] in ("ok", "not_found")}
        differ = sum(getattr(store.get(key), "version", 0) != audit[key] for key in audit)
        blocks = list(store.scan("block/"))
        for key in blocks:
            value = store[key]
            words = numpy.frombuffer(value, "u8", len(value) // 8)
            differ += not (numpy.diff(words[1:]) == numpy.uint64(WORD_STEP)).all()
        print(f"restored: {differ} differ, of {len(audit)} audited keys and {len(blocks)} blocks")
        return 1 if differ or not audit or not blocks else 0


def soak(options: argparse.Namespace, folder: Path) -> int:
    holdfast = options.build / "bin/holdfast"
    saving = {
        "HOLDFAST_SNAPSHOT_DIR": str(folder / "saved"),
        "HOLDFAST_SNAPSHOT_EVERY": str(
            round(4.3 * options.period)
        ),  # It meets every fault in time.
    }
    chaos = [
        *(holdfast, "chaos", "--quiet", "--json", "--out", folder / "records", "--sample=20"),
        *("--nodes=16", "--ranks-per-node=2", "--nodes-per-domain=4", "--guests=1", "--skew=0.8"),
        *(f"--blocks={32 * options.megabytes}MB", *script(options.rounds, options.period)),
    ]
    usage = []
    kinds = []
    with (
        (folder / "report.json").open("w") as out,
        subprocess.Popen(chaos, env={**os.environ, **saving}, stdout=out) as job,
    ):
        while job.poll() is None:
            usage.append(usage_of_children(job.pid))
            if len(usage) % SAMPLES_PER_PERIOD == 0:  # This takes most of a second.
                kinds.append(descriptors_by_kind(job.pid))
                print("descriptors now:", json.dumps(kinds[-1], sort_keys=True), flush=True)
            with contextlib.suppress(subprocess.TimeoutExpired):
                job.wait(options.period / SAMPLES_PER_PERIOD)
    history = folder / "history.jsonl"
    failed = subprocess.run([holdfast, "check", folder / "records", "--export", history]).returncode
    ticks = json.loads((folder / "report.json").read_text())["ticks"]
    series = [*zip(*usage, strict=True), [tick["p99_ms"] for tick in ticks]]
    for name, readings in zip(MOST_GROWTH, series, strict=True):
        failed |= drifts(name, readings, options.rounds)
    for kind in sorted({kind for each in kinds for kind in each}):
        medians = medians_by_round([each[kind] for each in kinds], options.rounds)
        print(f"descriptors of {kind}, by round:", *(f"{each:.6g}" for each in medians))
    sys.stdout.flush()
    restore = {
        "HOLDFAST_RESTORE": str(folder / "saved"),
        "PYTHONPATH": str(options.build / "python"),
    }
    failed |= subprocess.run(
        [holdfast, "run", "--nodes=10", "--", sys.executable, __file__, "--compare", history],
        env={**os.environ, **restore},
    ).returncode
    print("FAILED" if failed else "PASSED")
    return 1 if failed else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path(__file__).parents[1] / "build")
    parser.add_argument("--rounds", type=int, default=20, help=f"of {len(FAULTS)} faults each")
    parser.add_argument("--period", type=float, default=60, help="seconds between faults")
    parser.add_argument("--megabytes", type=int, default=100, help="for each of 32 ranks")
    parser.add_argument("--keep", type=Path, help="a new directory for the records and snapshots")
    parser.add_argument("--compare", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.compare:
        return compare_with_audit(options.compare)
    if options.rounds < 3:
        parser.error("drift takes at least three rounds to tell")
    if options.keep:
        options.keep.mkdir()
        return soak(options, options.keep.resolve())
    with tempfile.TemporaryDirectory() as folder:
        return soak(options, Path(folder))


if __name__ == "__main__":
    sys.exit(main())
