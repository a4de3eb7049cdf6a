"""Whole-store tasks, departures and ensembles while a range is being filled."""

from __future__ import annotations

import json
from dataclasses import replace

from cables import Cables
from job import Shape
from meaning import show
from trial import Trial, scenario

from .fills import await_fillers, loaded_job


@scenario
def tasks_in_a_fill(trial: Trial) -> None:
    """A snapshot and an erase_prefix begin in a fill, whose survivors or new member then die."""
    cables = Cables()
    for victims in ("survivors", "fillers"):
        first, survivors = loaded_job(trial, cables, has_old_keys=True)
        job, path = trial.job, str(trial.job.folder / "snapshot")
        doomed = [f"doomed/{index}" for index in range(4000)]
        job.ask(first[:1], "write", keys=doomed, size=0, seconds=10)
        job.pause(first)
        fillers = await_fillers(trial)
        saver, eraser = trial.dice.sample(trial.others(first + survivors + fillers), 2)
        job.tell([saver], "snapshot", path=path)
        job.tell([eraser], "erase_prefix", prefix="doomed/")
        trial.nap(0, 0.5)
        job.kill(survivors if victims == "survivors" else fillers)
        trial.nap(0.5, 3)
        job.resume(first)
        trial.demand_recovery()
        cables.unshape()
        job.ask(job.alive, "rest", seconds=10)
        for task in (call for call in job.calls() if call.op in ("snapshot", "erase_prefix")):
            trial.demand(task.status == "ok", f"nothing is lost, but {show(task)}")
            if task.op == "erase_prefix":
                trial.demand(task.number == len(doomed), f"of {len(doomed)} keys, {show(task)}")
                erase = replace(task, op="erase", timeout=60)  # A task is not held to 2 s.
                job.record.calls += [replace(erase, key=key) for key in doomed]
            elif task.status == "ok":
                job.ask([saver], "contents", path=path)
        trial.end()


@scenario
def departures_in_a_fill(trial: Trial) -> None:
    """Two holders die. The last two leave, exit with an error or are drained during the fill."""
    cables = Cables()
    for way in ("leave", "exit", "drain"):
        first, survivors = loaded_job(trial, cables, has_old_keys=True)
        job = trial.job
        job.ask(survivors, "rest", seconds=5)
        for node in survivors:
            cables.narrow(node, megabits=8 if way == "exit" else 40)  # It outlasts an exit's 5 s.
        job.kill(first)
        await_fillers(trial)
        status = json.loads(job.command("status", "--json", "--interval", "0.1", exit_codes=(0, 2)))
        is_told = status["ranges"]["filling"] and status["survives"]["nodes"] <= 1
        trial.demand(is_told, f"status takes a filling copy for a whole one: {status}")
        if way == "drain":
            job.command("drain", *(f"node{node}" for node in survivors))
            job.kill(survivors)
        else:
            if way == "exit":
                job.order_exit(survivors, 1)
                trial.nap(7)
                for node in survivors:
                    cables.narrow(node, megabits=200)
            job.dismiss(survivors)
        trial.demand_recovery()
        cables.unshape()
        trial.end()


@scenario
def close_in_a_fill(trial: Trial) -> None:
    """The job closes in a fill, whose survivors may die. A new job restores its last snapshot."""
    cables = Cables()
    for survivors_die in (False, True):
        series = str(trial.folder / f"series{len(trial.jobs)}")
        first, survivors = loaded_job(trial, cables, has_old_keys=True, SNAPSHOT_DIR=series)
        job = trial.job
        job.ask(job.alive, "rest", seconds=5)
        job.pause(first) if survivors_die else job.kill(first)
        await_fillers(trial)
        writer = trial.others(first + survivors)[:1]
        job.ask(writer, "write", keys=[f"stock/1000/{i}" for i in range(200)], size=0, seconds=5)
        job.ask(writer, "erase", keys=[f"stock/1000/{i}" for i in range(200, 300)])
        job.tell(job.alive, "close")
        if survivors_die:
            job.kill(survivors)
            trial.nap(1)
            job.resume(first)
        job.await_answers(job.alive)
        job.dismiss(job.alive)
        cables.unshape()
        earlier = [call for call in job.calls() if call.op not in ("close", "down_ranks")]
        job.record.must_recover = False  # The restored job makes the audit.
        restored = trial.launch(Shape(nodes=5, nodes_per_domain=1, settings={"RESTORE": series}))
        restored.record.calls += earlier
        trial.end(also=[call.key for call in earlier if call.key])


@scenario
def ensembles_in_a_fill(trial: Trial) -> None:
    """Arrays, checkpoints and a ledger are in use while old keys are away for over 10 s."""
    cables = Cables()
    first, survivors = loaded_job(trial, cables, megabits=200)
    job = trial.job
    arrays = [f"array/{index}" for index in range(12)]
    users = trial.dice.sample(trial.others(first + survivors), 8)
    writers = [*users[:2], survivors[0], first[0]]
    job.ask(writers, "act", role="arrays", keys=arrays, written=arrays, sizes=5, rest=0.3)
    job.ask(users[2:4] + survivors, "act", role="tasks", name="tasks", count=1000, lease=0.5)
    for part, rank in enumerate(users[4:]):
        job.ask([rank], "act", role="model", run=0, part=part, parts=4)
    trial.nap(5)
    job.pause(first)
    await_fillers(trial)
    trial.nap(0, 0.5)
    job.kill(survivors)
    trial.restart(survivors)
    trial.nap(12)
    job.resume(first)
    trial.demand_recovery()
    cables.unshape()
    job.ask(users[:4], "act", role="arrays", keys=arrays, written=[], sizes=5, rest=0.05)
    trial.nap(5)
    trial.end()
