"""A lone writer's block is stored whole if its link is slow for the fragments, and coded later."""

from __future__ import annotations

import time

from cables import Cables
from job import Shape
from record import MIB
from trial import Trial, scenario

from .coded import await_status, crash, end_without_leaks, promised_loss


@scenario
def coded_lone_writer(trial: Trial) -> None:
    """Nodes fail as a lone writer's blocks turn to whole copies, and once they are coded."""
    cables = Cables()
    job = trial.launch(Shape(8, 2))
    trial.load({"light": 1}, threads=1, steps_a_second=100)
    cables.shape(8, 200)
    for fault in trial.dice.sample(["crash", "pause", "crash afterwards"] * 2, 6):
        victims = promised_loss(trial)
        writer, reader = ([rank] for rank in trial.dice.sample(trial.others(victims), 2))
        keys = [f"lone/{index}" for index in trial.dice.sample(range(5), 2)]
        job.tell(writer, "put_each", keys=keys, size=trial.dice.randint(16, 24) * MIB)
        if fault == "crash afterwards":
            job.await_answers(writer)
            trial.reached["blocks found whole"] += not job.locate(keys[-1]).get("fragments")
        trial.nap(0, 2)
        if fault == "pause":
            job.pause(sleepers := trial.dice.choice([victims, writer]))
            trial.nap(0.1, 2)
            job.resume(sleepers)
        dead = [] if fault == "pause" else crash(job, victims)
        job.ask(reader, "read", keys=keys, seconds=30)
        job.await_answers(writer)
        trial.demand_recovery()
        trial.restart(dead)
        job.await_safety()
    began = time.monotonic()
    stored = {c.key for c in job.calls() if c.key.startswith("lone/") and c.status == "ok"}
    await_status(job, "all are coded", lambda it: it["blocks"]["coded"] >= len(stored), 120)
    trial.note_longest("wait until all were coded", began)
    crash(job, promised_loss(trial))
    cables.unshape()
    end_without_leaks(trial)
