"""Snapshots of jobs that are slow but serve. They may hold writes only briefly, and must save."""

from __future__ import annotations

import os
import time

from cables import Cables
from job import FORWARDING, Shape
from meaning import show
from trial import Trial, scenario


def _ask(trial: Trial, asker: int, turn: int) -> str:
    trial.job.tell([asker], "snapshot", path=(path := str(trial.folder / f"snapshot{turn}")))
    return path


def _read_back(trial: Trial, paths: list[str]) -> None:
    job = trial.job
    job.ask(job.alive, "rest", seconds=10)
    failed = [call for call in job.calls() if call.op == "snapshot" and call.status != "ok"]
    trial.breaches += [f"a job that served could not save: {show(call)}" for call in failed]
    for path in set(paths) - {call.key for call in failed}:
        job.ask([0], "contents", path=path)
    trial.end()


@scenario
def snapshots_in_a_flood(trial: Trial) -> None:
    """Writers offer links of 100 Mbit/s many times what they carry, and the job is saved twice."""
    cables = Cables()
    cables.shape(8, 100)
    job = trial.launch(Shape(nodes=8, nodes_per_domain=2, settings=FORWARDING))
    trial.load({"torrent": 1, "cold": 5}, threads=4, steps_a_second=1000)
    paths = []
    for turn in range(2):
        trial.nap(2)
        paths.append(_ask(trial, trial.dice.randrange(8), turn))
        job.await_answers(job.alive)
    cables.unshape()
    _read_back(trial, paths)


@scenario
def snapshots_under_a_quota(trial: Trial) -> None:
    """Each node stops for 70 ms of every 100, at its own moments, as under a quota of CPU time."""
    job = trial.launch(Shape(nodes=8, nodes_per_domain=2, settings=FORWARDING))
    trial.load({"cold": 4, "warm": 2, "hot": 1}, threads=8, steps_a_second=300)
    phases = {rank: trial.dice.random() for rank in job.alive}
    paths: list[str] = []
    stopped: set[int] = set()
    began = time.monotonic()
    while (age := time.monotonic() - began) < 65 and not (paths and os.path.exists(paths[0])):
        due = {rank for rank, phase in phases.items() if (10 * age + phase) % 1 < 0.7}
        job.pause(due - stopped)
        job.resume(stopped - due)
        stopped = due
        if age > 2 and not paths:
            paths.append(_ask(trial, 0, 0))
        time.sleep(0.002)
    job.resume(stopped)
    job.await_answers(job.alive)
    _read_back(trial, paths)
