"""More failures while a range serves with new members that still lack its rows."""

from __future__ import annotations

import json

from cables import Cables
from job import Job, Shape
from record import MIB
from trial import EVERYTHING, Trial, scenario

NODES = 16


def members(job: Job, *states: str) -> list[int]:
    """Those of one range that `locate` shows in these states."""
    found = json.loads(job.command("locate", "--json", "probe/0", exit_codes=range(9)))
    return [each["rank"] for each in found["holders"] if each["state"] in states]


def loaded_job(trial: Trial, cables: Cables) -> tuple[list[int], list[int]]:
    """Returns the two halves of a range's holders. Its rows take a few seconds to copy."""
    job = trial.launch(Shape(nodes=NODES, nodes_per_domain=2, settings={"COPIES": "4"}))
    trial.stock(100 * NODES, MIB // 16)
    cables.shape(NODES, megabits=40)
    trial.load({**EVERYTHING, "block": 0}, threads=2, steps_a_second=300)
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
