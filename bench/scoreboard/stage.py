"""The job of a real scene, and the figures that its record of calls gives."""

from __future__ import annotations

import os
import shutil
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import numpy

from recorded import (
    AUDIT,
    BLOCK,
    CONFLICT,
    GET,
    OFFERED,
    OK,
    PUT_IF,
    SEEN_DOWN,
    SMALL,
    Keys,
    Recorded,
    wrong_answers,
)

from .scene import MIB, BrokenPromise, Figures, Real

WATCHERS = 3
WAKING = 0.5  # A rank that wakes takes its own pause for a queue, and holds its next calls back.


@dataclass(frozen=True)
class Mark:
    """The job's counters at one moment."""

    at: float
    sent: int
    core_seconds: dict[int, float]  # By process.


class Stage:
    def __init__(self, plan: Real, job: Any, seed: int) -> None:
        self.plan, self.job, self.seed = plan, job, seed
        self.frozen: dict[int, list[tuple[float, float]]] = defaultdict(list)  # By node.
        self.cores_before = self.core_ticks()

    def begin(self, small: Any = None) -> None:
        """Starts the job, stores its data, and shapes its links."""
        plan, job = self.plan, self.job
        if small:
            job.small, job.walkers = small, plan.nodes * plan.per_node
        job.begin(
            plan.nodes, plan.per_node, plan.domains, plan.data_mib, plan.mbit, plan.guests,
            memory="4GiB", **plan.settings,
        )  # fmt: skip
        self.data_rows, self.rows = self.find_code()
        for watcher in range(WATCHERS):
            job.stream(watcher * job.size // WATCHERS, "watch", AUDIT, Keys(0, 0, 0, 0))
        self.before = self.reactions()
        self.cores_before = self.core_ticks()

    def find_code(self) -> tuple[int, int]:
        """A block's data rows, and all its rows. Whole copies have one data row."""
        sample = Keys(99_999, 1, MIB, MIB)
        assert not self.job.walk(AUDIT, sample, puts=1), "a block could not be stored"
        place = self.job.locate(f"k{sample.first}")
        if fragments := place.get("fragments"):
            return fragments["needed"], len(fragments["keepers"])
        return 1, len(place["holders"])

    def mark(self) -> Mark:
        pids = [self.job.procs[rank].process.pid for rank in self.job.living()]
        clocks = {pid: time.clock_gettime((~pid << 3) | 2) for pid in pids}
        return Mark(self.job.now(), self.job.sent(), clocks)

    def core_seconds(self, since: Mark) -> float:
        clocks = self.mark().core_seconds
        return sum(seconds - since.core_seconds.get(pid, 0) for pid, seconds in clocks.items())

    def sent_beyond_blocks(self, since: Mark) -> float:
        """The bytes that the nodes have sent, less what the load's own blocks needed."""
        sent = self.job.sent() - since.sent
        calls = [c for c in self.job.calls(since.at) if c.kind == BLOCK and c.status == OK]
        own = sum(c.size * (1 if c.op == GET else self.rows / self.data_rows) for c in calls)
        return float(sent - own)

    def is_healthy(self, call: Any) -> bool:
        """Whether no fault struck the caller's node, and it did not freeze during the call."""
        return call.rank not in self.job.hit and not any(
            start * 1e6 <= call.ended and call.first <= (end + WAKING) * 1e6
            for start, end in self.frozen[self.job.node_of[call.rank]]
        )

    def of_calls(self, start: float, end: float) -> Figures:
        """Of the calls that began between those times. The load must have been stopped."""
        tries = [
            call
            for call in self.job.calls(start)
            if call.op <= PUT_IF and call.first < end * 1e6 and call.ended
        ]
        healthy = [call for call in tries if self.is_healthy(call)]
        figures: Figures = {}
        if small := [call for call in healthy if call.kind in (SMALL, OFFERED)]:
            p50, p99 = numpy.percentile(milliseconds_of(small), [50, 99])
            figures |= {"small_p50_ms": p50, "small_p99_ms": p99, "small_failed": failed(small)}
        if repeated := [call for call in small if call.kind == SMALL]:
            figures["small_stall_ms"] = max(milliseconds_of(repeated))
        if blocks := [call for call in healthy if call.kind == BLOCK]:
            figures |= {
                "block_stall_ms": max(milliseconds_of(blocks)),
                "block_failed": failed(blocks),
            }
        if healthy:
            figures["longest_call_s"] = max(c.answered - c.began - c.starved for c in healthy) / 1e6
        own = [c for c in tries if c.rank not in self.job.gone and not self.is_healthy(c)]
        if own:
            figures |= {"own_stall_ms": max(milliseconds_of(own)), "own_failed": failed(own)}
        return figures

    def reactions(self) -> Figures:
        return {"repair_mb": self.job.repaired() / 1e6, "views": self.job.status()["job"]["view"]}

    def of_reactions(self) -> Figures:
        """What the job has done about its troubles. Each watcher may miss a suspension."""
        seen = Counter((c.key, c.rank) for c in self.job.calls() if c.op == SEEN_DOWN)
        times: Counter[int] = Counter()
        for (rank, _), count in seen.items():
            times[rank] = max(times[rank], count)
        healthy = sum(count for rank, count in times.items() if rank not in self.job.hit)
        return {
            **{name: total - self.before[name] for name, total in self.reactions().items()},
            "healthy_suspensions": healthy,
            **self.of_cores(),
        }

    @staticmethod
    def core_ticks() -> Any:
        """All, idle and withheld ticks of this process's cores."""
        names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        with open("/proc/stat") as lines:
            rows = [words[1:9] for words in map(str.split, lines) if words[0] in names]
        ticks = numpy.array(rows, int).sum(0)
        return numpy.array([ticks.sum(), ticks[3] + ticks[4], ticks[7]])

    def of_cores(self) -> Figures:
        total, idle, withheld = self.core_ticks() - self.cores_before
        return {"cores_busy": 1 - (idle + withheld) / total, "cores_withheld": withheld / total}

    def unread_keys(self, patience: float) -> tuple[int, int]:
        """Reads every small key and block on unshaped links, and counts those that give errors."""
        job = self.job
        for node in range(job.nodes if self.plan.mbit else 0):
            job.shape(node, None)
        job.walkers = 12
        small, blocks = (job.walk(AUDIT, keys, 0, patience, 4) for keys in (job.small, job.blocks))
        return small, blocks

    def read_back(self) -> None:
        if any(unread := self.unread_keys(patience=30)):
            raise BrokenPromise("{} small keys and {} blocks cannot be read".format(*unread))

    def check_answers(self) -> None:
        if wrong := wrong_answers(self.job.calls()):
            raise BrokenPromise(f"{len(wrong)} wrong answers, such as {wrong[0][0]}: {wrong[0][1]}")


def milliseconds_of(tries: list[Any]) -> list[float]:
    """For each call, from its first try to the end of its last."""
    return list({(c.rank, c.key, c.first): (c.ended - c.first) / 1000 for c in tries}.values())


def failed(tries: list[Any]) -> int:
    return sum(call.said > CONFLICT for call in tries)


@contextmanager
def staged(plan: Real, seed: int) -> Iterator[Stage]:
    """Checks every answer at the end, even of a scene that has failed for another reason."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: plan.cores])
    job = Recorded()
    try:
        stage = Stage(plan, job, seed)
        try:
            yield stage
        finally:
            if hasattr(job, "files"):
                stage.check_answers()
    finally:
        job.kill_all()
        shutil.rmtree(job.root, ignore_errors=True)
