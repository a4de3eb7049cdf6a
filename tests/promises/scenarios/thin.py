"""Jobs in which two ranks of each node store, and the others call through those."""

from __future__ import annotations

import time

from cables import Cables
from job import Shape
from trial import EVERYTHING, Trial, scenario

WIDTH, STORERS = 4, 2
SETTINGS = {"STORERS": str(STORERS), "RANKS_PER_NODE": str(WIDTH)}
FAULTS = ["freeze", "pause one", "pause all", "kill one", "kill all", "thin", "cut", "domain"]


def _strike(trial: Trial, cables: Cables, fault: str) -> list[int]:
    """Returns the ranks that it has killed."""
    job, dice = trial.job, trial.dice
    node = dice.randrange(job.shape.nodes)
    ranks = job.ranks_on([node])
    storers, thin = ranks[:STORERS], ranks[STORERS:]
    victims = dice.sample(storers, 1) if fault.endswith("one") else storers
    began = time.monotonic()
    if fault in ("pause all", "kill all", "cut"):
        for rank in ranks:  # Barriers may leave them out, as they may those that were paused.
            job.alive[rank].facts.pauses.append((began, began))
    if fault == "freeze":
        for _ in range(8):
            job.pause(sleepers := dice.sample(range(job.size), 3))
            trial.nap(0.03, 0.4)
            job.resume(sleepers)
            trial.nap(0.05, 0.2)
    elif fault.startswith("pause"):
        job.pause(victims)
        trial.nap(*((1, 3) if fault == "pause one" else (5, 7)))
        job.resume(victims)
    elif fault.startswith("kill"):
        job.kill(victims)
        trial.demand_recovery(hurt=set(job.alive) - set(thin))
        names = {job.alive[rank].facts.name for rank in thin}
        calls = (c for c in job.calls() if c.process in names and c.begin > began)
        trial.reached["thin calls without their storer"] += sum(c.status == "ok" for c in calls)
    elif fault == "thin":
        job.kill(thin[:1])
        job.pause(thin[1:])
        trial.nap(3.5, 4.5)
        job.resume(thin[1:])
    elif fault == "cut":
        cables.cut([node], trial.others([node]))
        trial.nap(1, 4)
        cables.mend()
    else:
        job.kill(job.ranks_on(job.nodes_in(job.shape.domain_of(node))))
    trial.demand_recovery()
    return [rank for rank in range(job.size) if rank not in job.alive]


def _end(trial: Trial) -> None:
    job = trial.job
    text = job.command("status", "--interval", "0.1")
    trial.demand("\nthin " in text, f"status knows of no thin ranks: {text}")
    names = {p.name for p in job.record.processes if p.rank % WIDTH >= STORERS}
    trial.reached["thin calls"] = sum(call.process in names for call in job.calls())
    trial.end()


@scenario
def thin_callers(trial: Trial) -> None:
    """Storers, thin ranks, nodes and a domain fail in turn, under every kind of plain call."""
    cables = Cables()
    job = trial.launch(Shape(9, trial.dice.choice([1, 2]), WIDTH, settings=SETTINGS))
    trial.load({**EVERYTHING, "count": 20, "block": 0.3}, threads=2, steps_a_second=500)
    for fault in trial.dice.sample(FAULTS, len(FAULTS)):
        trial.nap(0.5, 1)
        trial.restart(_strike(trial, cables, fault))
        job.await_safety()
    _end(trial)


@scenario
def thin_ensembles(trial: Trial) -> None:
    """The same faults, while thin ranks work on a ledger, pass barriers and replace arrays."""
    cables = Cables()
    job = trial.launch(Shape(6, 1, WIDTH, settings=SETTINGS))
    trial.load({"count": 3, "race": 1, "cold": 1}, threads=1, steps_a_second=150)
    arrays = ["array/0", "array/1"]
    job.ask([2, 7, 11], "act", role="arrays", keys=arrays, written=arrays, sizes=2, rest=0.05)
    for turn, fault in enumerate(trial.dice.sample(FAULTS, len(FAULTS))):
        job.ask(job.alive, "act", role="tasks", name=f"tasks{turn}", count=200, lease=1)
        job.ask(job.alive, "act", role="barriers", count=15, prefix=f"barrier/{turn}")
        trial.nap(0.05, 0.3)
        trial.restart(dead := _strike(trial, cables, fault))
        job.ask(dead, "act", role="barriers", count=15, prefix=f"barrier/{turn}")
        job.await_safety()
    job.ask(job.alive, "rest", seconds=30)
    for op in ("result", "barrier", "get_array"):
        trial.demand(any((c.op, c.status) == (op, "ok") for c in job.calls()), f"no {op} ended ok")
    _end(trial)
