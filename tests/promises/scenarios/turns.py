"""On busy processors the ranks of a node take turns at blocks, and rest between them."""

from __future__ import annotations

import os
import time

from checks import RECOVERY_SECONDS
from job import Shape
from meaning import settled
from record import MIB
from trial import Trial, scenario

from .coded import end_without_leaks, start_burst, stocked_job


def _demand_block(trial: Trial, ranks: list[int]) -> None:
    """Each of these ranks must get to write a block and read it."""
    job, began = trial.job, time.monotonic()
    keys = {rank: f"turn/{began}/{rank}" for rank in ranks}
    for rank, key in keys.items():
        job.tell([rank], "write", keys=[key], size=MIB, seconds=RECOVERY_SECONDS)
        job.tell([rank], "read", keys=[key], seconds=RECOVERY_SECONDS)
    job.await_answers(ranks)
    trial.note_longest("wait for a block", began)
    read = {
        call.key
        for call in settled(job.calls())
        if call.op == "get" and call.status == "ok" and call.end < began + RECOVERY_SECONDS
    }
    trial.demand(read >= set(keys.values()), f"one of ranks {ranks} moved no block for 30 s")


@scenario
def turns_of_failing_mates(trial: Trial) -> None:
    """In bursts on a crowded core, all ranks of two nodes but one of each pause or die."""
    job = stocked_job(trial, Shape(8, 2, ranks_per_node=4), steps_a_second=20)
    trial.load({"light": 1}, threads=1, steps_a_second=200)
    core = trial.dice.choice(sorted(os.sched_getaffinity(0)))
    for fault in trial.dice.sample(["pause", "pause", "kill", "kill"], 4):
        job.confine(core, rivals=3)
        nodes = trial.dice.sample(range(8), 2)
        stayers = [trial.dice.choice(job.ranks_on([node])) for node in nodes]
        mates = sorted(set(job.ranks_on(nodes)) - set(stayers))
        start_burst(job, sorted(set(job.alive) - set(stayers)))
        trial.nap(0.2, 0.8)
        job.pause(mates) if fault == "pause" else job.kill(mates)
        _demand_block(trial, stayers)
        trial.demand_recovery(hurt=mates)
        job.resume(mates) if fault == "pause" else trial.restart(mates)
        _demand_block(trial, mates)
        job.await_answers(job.alive)
        job.dismiss_rivals()
        job.await_safety()
    end_without_leaks(trial)
