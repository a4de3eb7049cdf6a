"""Attached tools, whose calls go through a rank that may fail."""

from __future__ import annotations

from cables import RESET, Cables
from job import FORWARDING, Shape
from trial import Trial, scenario


@scenario
def waits_and_guests(trial: Trial) -> None:
    """Long waits and guests live through the restart of every rank that they could rely on."""
    job = trial.launch(Shape(nodes=8, nodes_per_domain=2, settings=FORWARDING))
    trial.load()
    guests = [-1, -2]
    trial.restart(guests)
    keys = [f"go/{index}" for index in range(12)]
    job.ask([*guests, 7], "start_waiting", keys=keys)
    for rank in range(7):
        trial.nap(1)
        job.kill([rank])
        trial.demand_recovery()
        trial.restart([rank])
        job.ask([rank], "start_waiting", keys=keys[:3])
    job.ask([1], "write", keys=keys, size=100, seconds=5)
    job.ask(guests, "rest", seconds=5)
    job.ask(guests, "close")
    job.dismiss(guests)
    trial.end()


def _see_off(trial: Trial, guests: list[int]) -> None:
    job = trial.job
    job.ask(guests, "rest", seconds=10)
    names = {job.alive[guest].facts.name for guest in guests}
    job.ask(guests, "close")
    job.dismiss(guests)
    trial.end()
    settles = [call for call in job.calls() if call.op == "settle" and call.process in names]
    trial.demand(settles, "no guest had a write to settle, so nothing was shown")


@scenario
def guest_tickets(trial: Trial) -> None:
    """Guests count and race while ranks pause, are cut off or die with their writes in hand."""
    cables = Cables()
    job = trial.launch(Shape(nodes=6, nodes_per_domain=2))
    trial.load({"count": 4, "race": 2, "hot": 2, "cold": 2, "block": 0.1}, steps_a_second=300)
    guests = list(range(-6, 0))
    trial.restart(guests)
    # The manual keeps a ticket good for three restarts of its rank, and none gets more here.
    for fault in ("pause", "cut", "kill", "both", "pause", "both"):
        trial.nap(0.5)
        nodes = trial.dice.sample(range(6), 2)
        if fault in ("cut", "both"):
            cables.cut(nodes, trial.others(nodes))
        if fault == "pause":
            job.pause(nodes)
        trial.nap(0 if fault == "kill" else 2.5)
        if fault == "pause":
            job.resume(nodes)
        if fault in ("kill", "both"):
            job.kill(nodes)
        cables.mend()
        trial.demand_recovery(hurt=nodes)
        trial.restart([node for node in nodes if node not in job.alive])
        trial.nap(1)
    _see_off(trial, guests)


@scenario
def paused_guests(trial: Trial) -> None:
    """Guests are stopped until their calls are overdue, one of them with very many."""
    job = trial.launch(Shape(nodes=6, nodes_per_domain=2))
    trial.load({"count": 4, "race": 2, "hot": 2, "cold": 2}, steps_a_second=300)
    ranks, guests = list(job.alive), [-1, -2, -3]
    trial.restart(guests)
    for guest in guests:
        trial.nap(0.5)
        sleepers = trial.dice.sample(ranks, 5 + guest % 2)
        job.pause(sleepers)
        job.tell(
            [guest], "write_behind", gets=16_000, keys=[f"late/{guest}/{i}" for i in range(50)]
        )
        trial.nap(0.3)
        job.pause(guests)
        trial.nap(2.2)
        for each in trial.dice.sample([sleepers, guests], 2):
            job.resume(each)
            trial.nap(0.2)
        trial.demand_recovery()
    _see_off(trial, guests)


def _replace_every_gateway(trial: Trial, cables: Cables, retry_for: int) -> None:
    job = trial.launch(Shape(nodes=6, nodes_per_domain=2, settings={"RETRY_FOR": str(retry_for)}))
    trial.load(steps_a_second=300)
    ranks, guests = list(job.alive), list(range(-6, 0))
    trial.restart(guests)
    # The manual keeps a ticket good for three restarts of its rank.
    for way in trial.dice.sample(["leave", "drain", "kill"], 3):
        for rank in trial.dice.sample(ranks, len(ranks)):
            trial.nap(0.1, 0.4)
            if way == "kill":
                job.kill([rank])
            else:
                job.ask([rank], "rest", seconds=5)
                job.ask([rank], "leave") if way == "leave" else job.command("drain", f"node{rank}")
                trial.nap(0, 0.5)  # Its process runs on for a while.
                job.dismiss([rank])
            trial.demand_recovery(hurt=ranks)
            trial.restart([rank])
            job.await_safety()
        for nodes in (ranks, trial.dice.sample(ranks, 4)):
            cables.cut_guests(nodes, RESET)
            trial.nap(1, 2.5)
            cables.mend()
            trial.demand_recovery(hurt=ranks)
        nodes = trial.dice.sample(ranks, 2)
        cables.cut(nodes, trial.others(nodes), RESET)
        trial.nap(2, 3)
        cables.mend()
        trial.demand_recovery(hurt=ranks)
        job.await_safety()
    for guest in guests:
        trial.demand_recovery(hurt=set(job.alive) - {guest})
    job.ask(guests, "rest", seconds=10)
    job.ask(guests, "close")
    job.dismiss(guests)
    trial.end()


@scenario
def guests_outlive_gateways(trial: Trial) -> None:
    """Every rank leaves, is drained and is killed under guests' load, between rejecting cuts."""
    cables = Cables()
    for retry_for in (0, 30):
        _replace_every_gateway(trial, cables, retry_for)
