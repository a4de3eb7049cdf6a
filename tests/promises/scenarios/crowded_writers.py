"""In a job with few links, a range takes blocks from only two nodes at once."""

from __future__ import annotations

import time

from cables import Cables
from checks import RECOVERY_SECONDS
from job import FORWARDING, Shape
from meaning import settled
from record import MIB
from trial import Trial, scenario

from .coded import crash, end_without_leaks, stocked_job

KEY = "crowded"
NODES = 12
MEGABITS = 400


def _demand_puts(trial: Trial, ranks: list[int], beside: str) -> None:
    job, began = trial.job, time.monotonic()
    job.ask(ranks, "write", keys=[KEY], size=MIB // 4, seconds=RECOVERY_SECONDS)
    trial.note_longest(f"wait beside {beside} writers", began)
    rank_of = {process.name: process.rank for process in job.record.processes}
    writers = {
        rank_of[call.process]
        for call in settled(job.calls())
        if (call.op, call.key, call.status) == ("put", KEY, "ok")
        and began < call.end < began + RECOVERY_SECONDS
    }
    trial.demand(writers >= set(ranks), f"{beside} writers kept another out for 30 s")
    job.ask(ranks, "read", keys=[KEY], seconds=RECOVERY_SECONDS)


@scenario
def coded_crowded_key(trial: Trial) -> None:
    """Two nodes fail as they put large blocks on one key. All others must get to write it."""
    cables = Cables()
    job = stocked_job(trial, Shape(NODES, 3, settings=FORWARDING), steps_a_second=20)
    cables.shape(NODES, MEGABITS)
    faults = ["healthy", "paused", "dead", "cut", "slow"]
    for fault in trial.dice.sample(faults, len(faults)):
        pair = trial.dice.sample(range(NODES), 2)
        job.tell(pair, "put_each", keys=[KEY] * 6, size=8 * MIB)
        trial.nap(0.2, 0.6)
        if fault == "paused":
            job.pause(pair)
        elif fault == "dead":
            crash(job, pair)
        elif fault == "cut":
            cables.cut(pair, trial.others(pair), "drop")
        elif fault == "slow":
            for node in pair:
                cables.narrow(node, 20)
            job.tell(pair, "put_each", keys=[KEY] * 20, size=8 * MIB)  # For over 30 s.
        _demand_puts(trial, trial.others(pair), fault)
        if fault == "paused":
            job.resume(pair)
        elif fault == "dead":
            trial.restart(pair)
        cables.mend()
        for node in pair:
            cables.narrow(node, MEGABITS)
        job.await_answers(pair)
        job.await_safety()
    cables.unshape()
    end_without_leaks(trial)
