"""Snapshots that write only the blocks that have changed, and jobs that resume from them."""

from __future__ import annotations

import contextlib
import os
import shutil
import threading
import time
from collections.abc import Container
from pathlib import Path

from cables import Cables
from job import Job, Shape, Stuck
from meaning import show
from record import SHELF_BLOCKS, SHELF_BYTES
from resumes import as_reads, as_save, as_writes, found_by, written_keys
from trial import Trial, scenario

from .coded import crash, promised_loss, with_settings

MIX: dict[str, float] = {"shelf": 1, "warm": 6, "hot": 3, "count": 3, "cold": 2, "race": 2}
THIN = {"STORERS": "2", "RANKS_PER_NODE": "3"}
SHAPES = [
    Shape(12, 3),
    Shape(9, 1, settings={"COPIES": "4"}),
    Shape(8, 2, ranks_per_node=2),
    Shape(7, 1, ranks_per_node=3, settings=THIN),
]
FAULTS = ["none", "freeze", "pause", "cut", "crash"]


def _load(trial: Trial) -> None:
    trial.load(MIX, threads=1, steps_a_second=250)


def _strike(trial: Trial, cables: Cables, fault: str) -> list[int]:
    """Returns the ranks that it has killed."""
    job, nodes = trial.job, promised_loss(trial)
    if fault in ("freeze", "pause"):
        job.pause(job.ranks_on(nodes))
        trial.nap(*((0.05, 0.4) if fault == "freeze" else (1, 2)))
        job.resume(job.ranks_on(nodes))
    elif fault == "cut":
        cables.cut(nodes, trial.others(nodes))
        trial.nap(0.1, 1.5)
        cables.mend()
    return crash(job, nodes) if fault == "crash" else []


def _count_packs(trial: Trial, snapshot: Path, earlier: Container[int] = ()) -> None:
    """`earlier` has the inodes of the packs of snapshots that may have been removed."""
    for pack in (path.stat() for path in snapshot.glob("*.blocks")):
        is_shared = pack.st_nlink > 1 or pack.st_ino in earlier
        trial.reached["packs shared" if is_shared else "packs written"] += 1


def _damage(trial: Trial, snapshot: Path) -> None:
    """As a bad disk would, with no new date. The next snapshot must not share those blocks."""
    for path in trial.dice.sample(sorted(snapshot.glob("*.blocks")), 3):
        before = path.stat()
        with path.open("r+b") as pack:
            pack.seek(trial.dice.randrange(100, before.st_size - 100))
            pack.write(b"damage")
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
        trial.reached["packs damaged"] += 1


def _resume(trial: Trial, shape: Shape, begin: float, end: float) -> None:
    """The new job must serve one instant of the old one, from between these times."""
    old = trial.job
    keys = written_keys(old.calls() + old.record.calls)
    job = trial.launch(shape)
    job.ask([job.size - 1], "read", keys=keys, seconds=30)
    items = found_by(job.calls())
    old.record.calls += as_save(keys, items, f"resume of {old.folder.name}", begin, end)
    job.record.calls += as_writes(items)
    trial.reached["resumes"] += 1
    trial.reached["keys restored"] += len(items)
    _load(trial)


def _end(trial: Trial) -> None:
    trial.demand(trial.reached["packs shared"], "no snapshot shared a block")
    trial.end(also=written_keys(trial.job.record.calls))


@scenario
def shared_by_hand(trial: Trial) -> None:
    """Twelve snapshots meet faults. Each is read once its forerunner is gone; the last restores."""
    cables = Cables()
    job = trial.launch(trial.dice.choice(SHAPES))
    trial.stock(SHELF_BLOCKS, SHELF_BYTES)
    _load(trial)
    (folder := trial.folder / "saves").mkdir()
    paths = [folder / f"step{turn}" for turn in range(12)]
    for turn, path in enumerate(paths):
        asker = trial.dice.choice(list(job.alive))
        job.tell([asker], "snapshot", path=str(path))
        trial.nap(0, trial.dice.choice([0.01, 0.1]))
        fault = trial.dice.choice(FAULTS)
        dead = _strike(trial, cables, fault)
        job.await_answers(job.alive)
        trial.restart(dead)
        if asker in dead:
            job.ask([0], "snapshot", path=str(path := path.with_name(f"again{turn}")))
        paths[turn] = path
        _count_packs(trial, path)
        if turn:
            shutil.rmtree(paths[turn - 1], ignore_errors=True)
        job.ask([0], "contents", path=str(path))
        job.await_safety()
        if turn in (3, 7):
            _damage(trial, path)
        trial.nap(0.2, 0.8)
    trial.end()
    calls = job.calls()
    saves = {call.key: call for call in calls if call.op == "snapshot" and call.status != "open"}
    for save in saves.values():
        trial.demand(save.status == "ok", f"not saved: {show(save)}")
    for contents in (call for call in calls if call.op == "contents"):
        job.record.calls += as_reads(written_keys(calls), contents.items, saves[contents.key])
    last = saves[str(paths[-1])]
    _resume(trial, with_settings(trial.dice.choice(SHAPES), RESTORE=last.key), last.begin, last.end)
    crash(trial.job, promised_loss(trial))
    trial.demand_recovery()
    _end(trial)


def _series(folder: Path) -> list[Path]:
    return sorted(path for path in folder.glob("snapshot-*") if not path.suffix)


class Arrivals(threading.Thread):
    """For each snapshot that appears, a time at which it had not yet."""

    def __init__(self, folder: Path) -> None:
        super().__init__(daemon=True)
        self.folder, self.stop = folder, threading.Event()
        self.before: dict[Path, float] = {}
        self.packs: dict[Path, list[int]] = {}  # Of the last few. Open, so no inode is reused.
        self.lock = threading.Lock()
        self.start()

    def run(self) -> None:
        last = time.monotonic()
        while not self.stop.wait(0.02):
            now = time.monotonic()
            for path in _series(self.folder):
                if path not in self.before:
                    self.hold_packs(path)
                    self.before[path] = last
            last = now

    def hold_packs(self, snapshot: Path) -> None:
        with self.lock, contextlib.suppress(FileNotFoundError):
            for old in sorted(self.packs)[:-2]:
                for pack in self.packs.pop(old):
                    os.close(pack)
            held = self.packs[snapshot] = []
            held.extend(os.open(pack, os.O_PATH) for pack in snapshot.glob("*.blocks"))

    def packs_before(self, snapshot: Path) -> set[int]:
        with self.lock:
            earlier = [packs for path, packs in self.packs.items() if path < snapshot]
            return {os.fstat(pack).st_ino for packs in earlier for pack in packs}

    def await_more(self, count: int) -> None:
        wanted, deadline = len(self.before) + count, time.monotonic() + 60
        while len(self.before) < wanted:
            if time.monotonic() > deadline:
                raise Stuck("the job has not saved itself for 60 s")
            time.sleep(0.02)


def _kill_all(job: Job) -> None:
    job.record.must_recover = False
    crash(job, list(range(job.shape.nodes)))


@scenario
def shared_series(trial: Trial) -> None:
    """A job saves itself through faults, dies twice and closes once. Each time another resumes."""
    cables, folder = Cables(), trial.folder / "saves"
    saving = {"SNAPSHOT_DIR": str(folder), "SNAPSHOT_EVERY": "1", "RESTORE": str(folder)}
    trial.launch(with_settings(trial.dice.choice(SHAPES), **saving))
    trial.stock(SHELF_BLOCKS, SHELF_BYTES)
    _load(trial)
    arrivals = Arrivals(folder)
    for ending in trial.dice.sample(["death", "death", "close"], 3):
        job = trial.job
        for fault in trial.dice.sample(FAULTS, 3):
            trial.nap(0, 1)
            trial.restart(_strike(trial, cables, fault))
            job.await_safety()
        arrivals.await_more(2)
        trial.nap(0, 1.2)
        if ending == "close":
            job.ask(job.alive, "rest", seconds=30)
            begin = time.monotonic()
            trial.end(also=written_keys(job.record.calls))
        else:
            _kill_all(job)
            # A job begins a save only after the one before it has appeared.
            newest = _series(folder)[-1]
            begin = max(when for path, when in dict(arrivals.before).items() if path < newest)
        newest = _series(folder)[-1]
        _count_packs(trial, newest, arrivals.packs_before(newest))
        shape = with_settings(trial.dice.choice(SHAPES), **saving)
        _resume(trial, shape, begin, time.monotonic())
    arrivals.stop.set()
    trial.nap(1)
    _end(trial)
