"""More failures while a range serves with new members that still lack its rows."""

from __future__ import annotations

import json
import time
from collections.abc import Callable

from cables import RESET, Cables
from job import FORWARDING, Job, Shape, Stuck
from meaning import show
from record import LEDGER_KEYS, MIB
from trial import EVERYTHING, Trial, scenario

NODES = 16


def members(job: Job, *states: str) -> list[int]:
    """Those of one range that `locate` shows in these states."""
    found = json.loads(job.command("locate", "--json", "probe/0", exit_codes=range(9)))
    return [each["rank"] for each in found["holders"] if each["state"] in states]


def await_fillers(trial: Trial) -> list[int]:
    deadline = time.monotonic() + 10
    while not (fillers := members(trial.job, "filling")):
        if time.monotonic() > deadline:
            raise Stuck("no member was being filled")
    return fillers


def loaded_job(
    trial: Trial, cables: Cables, has_old_keys: bool = False, megabits: int = 40, **settings: str
) -> tuple[list[int], list[int]]:
    """Returns the two halves of a range's holders. Its rows take a few seconds to copy.

    The old keys are so many that the load seldom rewrites or erases any one of them.
    """
    job = trial.launch(Shape(NODES, nodes_per_domain=2, settings={"COPIES": "4", **settings}))
    trial.stock(100 * NODES * megabits // 40, MIB // 16)
    mix: dict[str, float] = {**EVERYTHING, "block": 0}
    if has_old_keys:
        trial.stock(LEDGER_KEYS, 1000)
        mix.update(ledger=3, churn=20)
    cables.shape(NODES, megabits)
    trial.load(mix, threads=2, steps_a_second=300)
    trial.nap(1)
    holders = trial.dice.sample(members(job, "primary", "up"), 4)
    return holders[:2], holders[2:]


@scenario
def survivors_die_in_a_fill(trial: Trial) -> None:
    """Two holders pause. The other two die early, midway or late in the fill; the first wake."""
    cables = Cables()
    for delay in (0.25, 1, 3):
        first, survivors = loaded_job(trial, cables)
        trial.job.pause(first)
        trial.nap(delay, 1.5 * delay)
        trial.job.kill(survivors)
        trial.nap(2)
        trial.job.resume(first)
        trial.demand_recovery()
        cables.unshape()
        trial.end()


@scenario
def members_pause_in_a_fill(trial: Trial) -> None:
    """Two holders die. The new member and the survivors pause, in either order, and wake."""
    cables = Cables()
    for order in (1, -1):
        first, survivors = loaded_job(trial, cables)
        trial.job.kill(first)
        trial.nap(0.4)
        fillers = members(trial.job, "filling")
        trial.demand(fillers, "no member was being filled")
        for sleepers in (fillers, survivors)[::order]:
            trial.job.pause(sleepers)
            trial.nap(0.2, 1)
        trial.nap(1)
        for sleepers in (survivors, fillers):
            trial.job.resume(sleepers)
            trial.nap(0, 1)
        trial.demand_recovery()
        cables.unshape()
        trial.end()


@scenario
def storm_in_a_fill(trial: Trial) -> None:
    """Whoever is in a range's list is paused or cut off, again and again, and two are restarted."""
    cables = Cables()
    kinds: list[dict[str, str]] = [{}, FORWARDING, {}]
    settings = trial.dice.choice(kinds)
    paused, _ = loaded_job(trial, cables, has_old_keys=True, megabits=40, **settings)
    job, killed, cut = trial.job, list[int](), list[int]()
    job.pause(paused)
    faults = ["kill"] * 2 + ["pause", "wake"] * 7 + ["cut", "mend"] * 3
    for fault in trial.dice.sample(faults, len(faults)):
        trial.nap(0, 0.7)
        listed = set(members(job, "primary", "up", "filling")) - {*paused, *killed, *cut}
        victim = trial.dice.sample(sorted(listed), min(1, len(listed)))
        if fault == "kill":
            job.kill(victim)
            killed += victim
        elif fault == "mend":
            cables.mend()
            cut.clear()
        elif fault == "wake" or len(paused + cut + killed) >= 4:
            job.resume([paused.pop(trial.dice.randrange(len(paused)))] if paused else [])
        elif fault == "pause":
            job.pause(victim)
            paused += victim
        elif victim:
            cables.cut(victim, trial.others(victim), trial.dice.choice(["drop", RESET]))
            cut += victim
    cables.mend()
    job.resume(paused)
    trial.restart(killed)
    trial.demand_recovery()
    cables.unshape()
    trial.end()


def _demand_no_stall(trial: Trial, strike: Callable[[Job, list[int]], None]) -> None:
    cables = Cables()
    first, _ = loaded_job(trial, cables, has_old_keys=True)
    job = trial.job
    job.ask(job.alive, "rest", seconds=5)
    began = time.monotonic()
    trial.load({"light": 3, "count": 1, "churn": 1}, threads=2, steps_a_second=600)
    strike(job, first)
    for state in trial.dice.sample(["filling", "primary"], 2):
        await_fillers(trial)
        trial.nap(0, 0.5)
        strike(job, victim := members(job, state)[:1])
        first += victim
        trial.nap(1)
    trial.nap(3)
    job.ask(trial.others(first), "rest", seconds=5)
    healthy = {job.alive[rank].facts.name for rank in trial.others(first)}
    for call in (call for call in job.calls() if call.begin > began and call.process in healthy):
        is_answered = call.status in ("ok", "none", "conflict")
        trial.demand(is_answered and call.end < call.begin + 1, f"a stall: {show(call)}")
    job.resume(rank for rank in first if rank in job.alive)
    cables.unshape()
    trial.end()


@scenario
def stalls_in_a_fill(trial: Trial) -> None:
    """Two holders die, and then a new member and the primary. No small call fails or takes 1 s."""
    _demand_no_stall(trial, Job.kill)


@scenario
def silences_in_a_fill(trial: Trial) -> None:
    """The same, but they fall silent."""
    _demand_no_stall(trial, Job.pause)
