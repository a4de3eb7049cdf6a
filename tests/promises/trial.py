"""The steps that scenarios are made of."""

from __future__ import annotations

import random
import time
from collections import Counter
from collections.abc import Callable, Iterable
from pathlib import Path

from checks import RECOVERY_SECONDS
from job import Job, Shape, Stuck
from meaning import settled
from record import WRITES, Record

# The weights of the activities in workload.py.
EVERYTHING = dict(
    hot=20, warm=20, cold=10, race=10, count=10, watch=2, batch=2, scan=0.3, block=0.6
)

# Keys hash evenly over as many ranges as there are ranks, so e^-12 of the ranges get no probe.
PROBES_PER_RANK = 12


class Trial:
    def __init__(self, folder: Path, seed: str) -> None:
        self.folder = folder
        self.dice = random.Random(seed)
        self.jobs: list[Job] = []
        # Records that did not come from these jobs.
        self.histories: list[Record] = []
        # Demands that only this scenario makes, and that were not met.
        self.breaches: list[str] = []
        # Counts that show what the scenario has reached.
        self.reached: Counter[str] = Counter()
        self._load: dict[str, object] = {}

    @property
    def job(self) -> Job:
        return self.jobs[-1]

    @property
    def probes(self) -> list[str]:
        return [f"probe/{index}" for index in range(PROBES_PER_RANK * self.job.size)]

    def start(self, shape: Shape) -> Job:
        """Returns while the ranks are still in `open`."""
        job = Job(shape, self.folder / "abcdefgh"[len(self.jobs)])
        self.jobs.append(job)
        job.start(range(job.size))
        return job

    def launch(self, shape: Shape) -> Job:
        job = self.start(shape)
        job.await_answers(job.alive)
        return job

    def load(
        self, mix: dict[str, float] = EVERYTHING, threads: int = 3, steps_a_second: float = 1200
    ) -> None:
        """Keeps all ranks busy, at about this rate for the whole job."""
        rest = self.job.size * threads / steps_a_second
        self._load = {"mix": mix, "threads": threads, "rest": rest}
        self.job.ask(self.job.alive, "load", **self._load)

    def stock(self, keys: int, size: int) -> None:
        """Puts data in that repair will have to move."""
        for rank in self.job.alive:
            mine = [f"stock/{size}/{index}" for index in range(rank, keys, self.job.size)]
            self.job.tell([rank], "write", keys=mine, size=size, seconds=20)
        self.job.await_answers(self.job.alive)

    def restart(self, ranks: list[int], spare: int | None = None) -> None:
        self.job.start(ranks, spare)
        self.carry_on(ranks)

    def carry_on(self, ranks: list[int]) -> None:
        self.job.await_answers(ranks)
        self.job.ask(ranks, "load", **self._load)

    def nap(self, least: float, most: float = 0) -> None:
        time.sleep(self.dice.uniform(least, max(least, most)))

    def demand(self, holds: object, otherwise: str) -> None:
        if not holds:
            self.breaches.append(otherwise)

    def note_longest(self, what: str, began: float) -> None:
        name = f"ms of the longest {what}"
        self.reached[name] = max(self.reached[name], int(1000 * (time.monotonic() - began)))

    def others(self, nodes: Iterable[int]) -> list[int]:
        return sorted(set(range(self.job.shape.nodes)) - set(nodes))

    def demand_recovery(self, hurt: Iterable[int] = ()) -> None:
        """From now, a rank that is not hurt must get to write and read in every range."""
        self.job.record.blows.append(began := time.monotonic())
        witness = [self.dice.choice(sorted(set(self.job.alive) - set(hurt)))]
        self.job.ask(witness, "write", keys=self.probes, size=0, seconds=RECOVERY_SECONDS + 1)
        left = began + RECOVERY_SECONDS - time.monotonic()
        self.job.ask(witness, "read", keys=self.probes, seconds=max(left, 0) + 1)
        if time.monotonic() > began + RECOVERY_SECONDS:
            raise Stuck("the job did not recover")

    def demand_blocks(self, size: int) -> None:
        """Stops the load. From now, every rank must get to write a value of this size."""
        job, began = self.job, time.monotonic()
        keys = {f"large/{began}/{rank}": rank for rank in job.alive}
        job.ask(job.alive, "rest", seconds=5)
        for key, rank in keys.items():
            job.tell([rank], "write", keys=[key], size=size, seconds=RECOVERY_SECONDS)
        job.await_answers(job.alive)
        for call in settled(job.calls()):
            if call.status == "ok" and call.end < began + RECOVERY_SECONDS:
                keys.pop(call.key, None)
        self.demand(not keys, f"ranks {list(keys.values())} could not put {size} bytes for 30 s")

    def audit(self, readers: list[int], also: Iterable[str] = ()) -> None:
        """Stops the load, and reads every key that anyone has tried to write."""
        job = self.job
        seconds = RECOVERY_SECONDS if job.record.must_recover else 1
        job.ask(readers, "rest", seconds=seconds)
        job.ask(readers, "phase", name="audit")
        keys = sorted({call.key for call in job.calls() if call.op in WRITES} | set(also))
        for place, rank in enumerate(readers):
            job.tell([rank], "read", keys=keys[place :: len(readers)], seconds=seconds)
        job.await_answers(readers)
        job.ask([self.dice.choice(readers)], "survey")

    def end(self, also: Iterable[str] = ()) -> None:
        self.job.dismiss_rivals()
        self.audit(list(self.job.alive), also)
        if self.job.record.must_recover:
            self.job.ask(self.job.alive, "close")
        self.job.dismiss(self.job.alive)


SCENARIOS: dict[str, Callable[[Trial], None]] = {}


def scenario(function: Callable[[Trial], None]) -> Callable[[Trial], None]:
    SCENARIOS[function.__name__] = function
    return function
