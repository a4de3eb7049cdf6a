"""Nodes that lose packets or have slow links are suspended, stay out, and return once mended."""

from __future__ import annotations

import time
from dataclasses import replace

from cables import MANY_LOST, Cables, Ports
from checks import RECOVERY_SECONDS
from job import Job, Shape
from record import MIB
from trial import Trial, scenario

from .coded import BLOCK_CALLS, await_status, crash, end_without_leaks, promised_loss, stocked_job

# A node that keeps dropping out stays out for up to 80 s.
RETURN_SECONDS = 90
SHAPES = [Shape(16, 4), Shape(12, 3, ranks_per_node=2)]
SMALL_CALLS: dict[str, float] = {"light": 4, "hot": 1, "race": 1, "count": 1}


def _changes(job: Job, node: int) -> list[str]:
    """Why it was suspended, or "back up", for each time that the log says so."""
    parts = [part for line in job.command("events").splitlines() for part in line.split("; ")]
    changes = []
    for part in parts:
        what, _, who = part.rpartition(": ")
        if ("now suspended" in what or what.endswith("back up")) and f"node{node} " in who:
            changes.append(what.rpartition(": ")[2])
    return changes


def _down(job: Job) -> set[int]:
    domains = job.status()["ranks"]["down_by_domain"]
    return {int(name.removeprefix("node")) for each in domains for name in each["nodes"]}


def _demand_suspension(trial: Trial, nodes: list[int]) -> None:
    began = time.monotonic()
    while (left := set(nodes) - _down(trial.job)) and time.monotonic() < began + RECOVERY_SECONDS:
        pass
    trial.demand(not left, f"nodes {sorted(left)} were not suspended in 30 s")
    trial.note_longest("wait for a suspension", began)


def _await_return(trial: Trial) -> None:
    began = time.monotonic()
    await_status(trial.job, "all are up", lambda it: not it["ranks"]["down"], RETURN_SECONDS)
    trial.note_longest("wait for a return", began)


def _lose_packets(trial: Trial, cables: Cables, shape: Shape) -> None:
    job = stocked_job(trial, shape)
    trial.load(SMALL_CALLS, threads=1, steps_a_second=400)
    for way in trial.dice.sample(["in", "out", "both"], 2):
        weak = trial.dice.sample(range(job.shape.nodes), trial.dice.randint(1, 2))
        if way != "out":
            cables.cut_one_way(trial.others(weak), weak, MANY_LOST)
        if way != "in":
            cables.cut_one_way(weak, trial.others(weak), MANY_LOST)
        _demand_suspension(trial, weak)
        trial.demand_recovery(hurt=job.ranks_on(weak))
        trial.reached["healthy nodes suspended"] += len(_down(job) - set(weak))
        trial.nap(0, 4)
        cables.mend()
        _await_return(trial)
        job.await_safety()
        dead = crash(job, promised_loss(trial))
        trial.demand_recovery()
        trial.restart(dead)
        job.await_safety()
    end_without_leaks(trial)


@scenario
def weak_lossy_nodes(trial: Trial) -> None:
    """Nodes lose 30% of their packets, and are mended. A loss follows once the job is safe."""
    shape = trial.dice.choice(SHAPES)
    cables = Ports(shape.nodes, 400)
    _lose_packets(trial, cables, replace(shape, hosts=cables.hosts))


@scenario
def lossy_on_one_card(trial: Trial) -> None:
    """Nodes that share one network card with all others lose 30% of their packets."""
    cables, shape = Cables(), trial.dice.choice(SHAPES)
    cables.shape(shape.nodes, 400)
    _lose_packets(trial, cables, shape)


@scenario
def weak_lossy_survivors(trial: Trial) -> None:
    """Two nodes or a domain crash just as two of the others begin to lose 30% of their packets."""
    cables = Cables()
    job = stocked_job(trial, Shape(20, 4))
    trial.load(SMALL_CALLS, threads=1, steps_a_second=400)
    for _ in range(3):
        victims = promised_loss(trial)
        weak = trial.dice.sample(trial.others(victims), 2)
        cables.cut(weak, trial.others(weak), MANY_LOST)
        trial.nap(0, 4)
        dead = crash(job, victims)
        trial.nap(2, 6)
        cables.mend()
        trial.demand_recovery()
        trial.restart(dead)
        _await_return(trial)
        job.await_safety()
    end_without_leaks(trial)


@scenario
def weak_node_returns(trial: Trial) -> None:
    """A slow node stays out while others slow down too. It returns with no old value."""
    cables = Ports(12, 1000)
    job = stocked_job(trial, Shape(12, 3, hosts=cables.hosts), steps_a_second=40)
    trial.load({**BLOCK_CALLS, "block": 4}, threads=1, steps_a_second=20)
    slow, *later = trial.dice.sample(range(12), 4)
    cables.narrow(slow, 10, queue_ms=100)
    _demand_suspension(trial, [slow])
    for node in later:
        cables.narrow(node, 10, queue_ms=100)
    trial.nap(20)
    changes = _changes(job, slow)
    trial.demand(changes, "the log does not name the slow node")
    # One that was suspended only for silence may return once, with no test of its speed.
    found = [at for at, what in enumerate(changes) if what.startswith("now suspended, as")]
    trial.reached["nodes found slow"] += bool(found)
    trial.demand(
        "back up" not in changes[min([*found, 2]) :], f"it returned while still slow: {changes}"
    )
    for node in [slow, *later]:
        cables.narrow(node, 1000)
    trial.demand_recovery()
    _await_return(trial)
    trial.demand_blocks(MIB)
    end_without_leaks(trial)
