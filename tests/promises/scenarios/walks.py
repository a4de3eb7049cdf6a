"""Small gets that read the shared memory of the holders' nodes, while those holders fail."""

from __future__ import annotations

import re
import time

from cables import RESET, Cables
from job import Job, Shape
from record import NEVER, SIGNS, Call
from trial import Trial, scenario

from .fill_losses import lost_keys
from .operators import reset

SHAPES = [
    # One link too few for direct routes. With far fewer, none would be left for walks.
    Shape(12, 3, ranks_per_node=3, settings={"LINKS": "74"}),
    Shape(15, 3, ranks_per_node=2, settings={"LINKS": "68", "COPIES": "5"}),
    Shape(8, 2, ranks_per_node=2),
    Shape(6, 2, ranks_per_node=3, settings={"COPIES": "3"}),
]


class Walkers:
    """A job in which all ranks change a few small keys, and some read them very often."""

    def __init__(self, trial: Trial, shapes: list[Shape] = SHAPES) -> None:
        self.trial = trial
        self.job: Job = trial.launch(shape := trial.dice.choice(shapes))
        trial.reached[f"jobs of shape {SHAPES.index(shape)}"] += 1
        self._walks: dict[str, int] = {}
        self.load()

    def load(self) -> None:
        self.trial.load({"sign": 3, "glance": 1}, threads=2, steps_a_second=150)
        # Where calls take one hop, a rank's gets walk only if it makes over 500 a second.
        self.readers = self.trial.dice.sample(list(self.job.alive), 3)
        self.job.ask(self.readers, "load", mix={"glance": 1}, threads=4, rest=0.04)

    def holders(self, keys: int = SIGNS) -> list[int]:
        """Those of one of the first keys that run, the primary first."""
        found = self.job.locate(f"sign/{self.trial.dice.randrange(keys)}")["holders"]
        found.sort(key=lambda each: each["state"] != "primary")
        return [each["rank"] for each in found if each["rank"] in self.job.alive]

    def _count(self) -> int:
        text = self.job.command("status", "--prometheus", "--interval", "0.2", exit_codes=(0, 2))
        for node, count in re.findall(r'^holdfast_walks_total\{node="(\w+)".* (\d+)$', text, re.M):
            self.trial.reached["walks"] += max(0, int(count) - self._walks.get(node, 0))
            self._walks[node] = int(count)
        return self.trial.reached["walks"]

    def await_walks(self) -> None:
        """Returns once gets walk again, so that the next fault meets some."""
        self.job.await_safety(seconds=100)
        enough, deadline = self._count() + 200, time.monotonic() + 10
        while self._count() < enough:
            if time.monotonic() > deadline:
                self.trial.reached["faults with few walks"] += 1
                return
        self.trial.reached["faults among walks"] += 1

    def end(self) -> None:
        self.trial.demand_recovery()
        self.trial.demand(self.trial.reached["faults among walks"], "too few gets walked")
        self.trial.end()


@scenario
def walks_past_sleepers(trial: Trial) -> None:
    """Holders pause or die while their mates run, so that their shared memory is out of date."""
    walkers = Walkers(trial)
    job = walkers.job
    for fault in trial.dice.sample(["primary", "all but one", "all", "reader", "kill"] * 2, 10):
        walkers.await_walks()
        holders = walkers.holders()
        if fault == "kill":
            job.kill(dead := [rank for rank in holders if rank not in walkers.readers][:2])
            trial.nap(0, 0.5)
            trial.restart(dead)
            continue
        sleepers = {
            "primary": holders[:1],
            "all but one": holders[:-1],
            "all": holders,
            "reader": sorted({holders[0], *walkers.readers[:2]}),
        }[fault]
        job.pause(sleepers)
        trial.nap(0.4, 1.5)
        for rank in trial.dice.sample(sleepers, len(sleepers)):
            job.resume([rank])
            trial.nap(0, 0.2)
    walkers.end()


@scenario
def walks_behind_cuts(trial: Trial) -> None:
    """A reader is cut off with some holders' nodes. Those holders pause, and the rest move on."""
    cables = Cables()
    walkers = Walkers(trial)
    job = walkers.job
    for _ in range(7):
        walkers.await_walks()
        holders = walkers.holders()[: trial.dice.randint(1, 2)]
        side = [*holders, trial.dice.choice(walkers.readers)]
        nodes = sorted({rank // job.shape.ranks_per_node for rank in side})
        job.pause(sleepers := holders[: trial.dice.randint(0, 2)])
        cut = trial.dice.choice([cables.cut, cables.cut, cables.cut_one_way])
        cut(trial.others(nodes), nodes, trial.dice.choice(["drop", "drop", RESET]))
        trial.nap(0.8, 2.5)
        cables.mend()
        trial.nap(0, 0.5)
        job.resume(sleepers)
    walkers.end()


@scenario
def walks_by_the_primary(trial: Trial) -> None:
    """A primary's mate reads only its key. Their node is cut off, while others write that key."""
    cables = Cables()
    walkers = Walkers(trial, SHAPES[2:])  # Where routes have hops, so busy a key does not walk.
    job, each = walkers.job, walkers.job.shape.ranks_per_node
    for turn in range(6):
        job.ask(job.alive, "rest", seconds=10)
        job.await_safety(seconds=100)
        holders = walkers.holders(keys=1)[: 1 + turn // 4]
        nodes = [rank // each for rank in holders]
        (reader,) = trial.dice.sample(sorted(set(job.ranks_on(nodes[:1])) - set(holders)), 1)
        writers = trial.dice.sample(job.ranks_on(trial.others(nodes)), 2)
        job.ask(writers, "load", mix={"flash": 1}, threads=1, rest=0.03)
        job.ask([reader], "load", mix={"stare": 1}, threads=10, rest=0.05)
        walkers.await_walks()
        job.pause(sleepers := holders if turn % 2 else [])
        cables.cut(nodes, trial.others(nodes))
        trial.nap(1.5, 2.5)
        job.resume(sleepers)
        trial.nap(0, 0.5)
        cables.mend()
    walkers.end()


@scenario
def walks_past_the_replaced(trial: Trial) -> None:
    """A paused primary is restarted, beside itself or on a spare, and wakes. Another leaves."""
    walkers = Walkers(trial)
    job = walkers.job
    for way in ("beside", "leave", "beside", "leave", "spare"):
        walkers.await_walks()
        while (rank := walkers.holders()[0]) in walkers.readers:
            pass
        if way == "leave":
            job.ask([rank], "rest", seconds=5)
            job.ask([rank], "leave")
        old = [job.set_aside(rank)]
        job.pause(old)
        trial.restart([rank], job.shape.nodes if way == "spare" else None)
        trial.nap(1, 2)
        job.resume(old)
        trial.nap(0.5)
        job.ask(old, "rest", seconds=0)
        job.dismiss(old)
    walkers.end()


@scenario
def walks_after_a_reset(trial: Trial) -> None:
    """All holders of a key stop, and are declared dead. Their mates must not serve its value."""
    walkers = Walkers(trial)
    job = walkers.job
    job.record.may_lose = True
    walkers.await_walks()
    holders = walkers.holders()
    job.pause(holders)
    sleepers = {rank: job.alive.pop(rank) for rank in holders}
    trial.nap(1)
    ranks = ",".join(map(str, holders))
    job.command("recover", "--accept-old-values", "--dead-ranks", ranks, exit_codes=(1,))
    lost, began = lost_keys(trial, NEVER), time.monotonic()
    trial.demand(lost, "no key was lost")
    walkers.load()
    trial.nap(1)
    job.record.calls += [Call("put", key, began, sent="lost", timeout=NEVER) for key in lost]
    reset(job, lost)
    trial.nap(3)
    job.alive.update(sleepers)
    job.kill(holders)
    trial.restart(holders)
    walkers.await_walks()
    walkers.end()
