"""Faults that find a primary's round half way: between two followers, or at a call's deadline."""

from __future__ import annotations

from itertools import permutations

from cables import RESET, Cables
from job import FORWARDING, Shape
from meaning import settled
from trial import Trial, scenario


def _break_links(trial: Trial, settings: dict[str, str]) -> None:
    cables = Cables()
    job = trial.launch(Shape(nodes=9, nodes_per_domain=1, settings=settings))
    trial.load({"light": 8, "count": 2, "race": 1}, threads=4, steps_a_second=900)
    for _ in range(6):
        trial.nap(1)
        for one, other in trial.dice.sample(list(permutations(range(9), 2)), 5):
            cables.cut_one_way([one], [other], trial.dice.choice(["drop", "drop", RESET]))
        trial.nap(0.02, trial.dice.choice([0.3, 1.5]))
        job.kill(victims := trial.dice.sample(range(9), 2))
        trial.nap(0, 0.3)
        cables.mend()
        trial.demand_recovery()
        trial.restart(victims)
        job.await_safety()
    trial.end()


@scenario
def broken_chains(trial: Trial) -> None:
    """Single links fail under light calls with 3 copies. Then two nodes die, so one must do."""
    _break_links(trial, {"COPIES": "3"})


@scenario
def broken_long_chains(trial: Trial) -> None:
    """The same with 5 copies."""
    _break_links(trial, {"COPIES": "5"})


@scenario
def overlapping_pauses(trial: Trial) -> None:
    """Gets wait at a primary for a paused follower. Then it pauses too, and misses some views."""
    job = trial.launch(Shape(nodes=8, nodes_per_domain=1, ranks_per_node=2, settings=FORWARDING))
    trial.load({"light": 10, "count": 1}, threads=6, steps_a_second=1200)
    for _ in range(12):
        trial.nap(0.5, 1)
        nodes = trial.dice.sample(range(8), 3)
        for node in nodes:
            job.pause(job.ranks_on([node]))
            trial.nap(0.1, 0.45)
        for node in trial.dice.sample(nodes, 3):
            job.resume(job.ranks_on([node]))
            trial.nap(0, 0.2)
    trial.demand_recovery()
    trial.end()


@scenario
def last_moments(trial: Trial) -> None:
    """Stalls end just as writes of all sizes give up. What was refused must never appear."""
    cables = Cables()
    cables.shape(6, 300)
    job = trial.launch(Shape(nodes=6, nodes_per_domain=2))
    trial.load({"twins": 3, "count": 1, "race": 1}, threads=12, steps_a_second=50)
    guests = [-1, -2]
    trial.restart(guests)
    for turn in range(12):
        trial.nap(1)
        # No majority is left, so that no view ends the stall.
        nodes = trial.dice.sample(range(6), 3)
        job.pause(sleepers := nodes if turn % 2 else [])
        if not sleepers:
            cables.cut_one_way(nodes, trial.others([]))
        trial.nap(1.5, 2.1)
        cables.mend()
        job.resume(sleepers)
    trial.demand_recovery(hurt=guests)
    job.ask(guests, "rest", seconds=10)
    job.dismiss(guests)
    ends = {call.status for call in settled(job.calls()) if call.key.startswith("twin/")}
    trial.demand({"ok", "unavailable"} <= ends, "the writes did not end in both ways")
    cables.unshape()
    trial.end()
