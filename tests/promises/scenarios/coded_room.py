"""Coded blocks in jobs that have no memory to spare."""

from __future__ import annotations

import json
import subprocess
import time
from dataclasses import replace
from typing import Any

from job import Job, Shape
from meaning import settled, show
from record import MIB, Call
from trial import Trial, scenario

from .coded import SHAPES, await_status, crash, end_without_leaks, promised_loss
from .coded_endings import restore


def _put_all(job: Job, keys: list[str], size: int) -> list[Call]:
    """Each rank tries its share once, one key at a time."""
    began = time.monotonic()
    for place, rank in enumerate(job.alive):
        job.tell([rank], "put_each", keys=keys[place :: len(job.alive)], size=size)
    job.ask(job.alive, "rest", seconds=10)
    return [call for call in settled(job.calls()) if call.op == "put" and call.begin > began]


def _demand_room(trial: Trial, puts: list[Call], when: str) -> None:
    if full := [call for call in puts if call.status == "full"]:
        trial.breaches.append(f"{len(full)} of {len(puts)} were Full {when}: {show(full[0])}")


@scenario
def coded_full_store(trial: Trial) -> None:
    """A full store is overwritten, saved, loses nodes and is emptied. Its snapshot fits again."""
    shape = replace(trial.dice.choice(SHAPES[:5]), memory_mib=24)
    size = trial.dice.choice([140_000, 400_000, MIB])
    job = trial.launch(shape)
    keys = [f"full/{index}" for index in range(job.size * 16 * MIB // size)]
    stored = [call.key for call in _put_all(job, keys, size) if call.status == "ok"]
    trial.reached[f"blocks of {size} on {shape.nodes} nodes"] += len(stored)
    trial.demand(len(stored) < len(keys), "the store was never full")
    _demand_room(trial, _put_all(job, stored, size), "though they took no more room")
    job.ask([0], "snapshot", path=(path := str(trial.folder / "snapshot")))
    dead = crash(job, promised_loss(trial))
    _put_all(job, stored[::3], size)
    job.start(dead)
    job.await_answers(dead)
    await_status(job, "the job is safe", lambda it: it["verdict"] == "safe")
    crash(job, promised_loss(trial))
    end_without_leaks(trial)
    restore(trial, job, path, shape)


def _plan_for(shape: Shape, data: int, size: int) -> Any:
    words = f"""holdfast plan --json --nodes {shape.nodes} --data {data}
        --ranks-per-node {shape.ranks_per_node} --nodes-per-domain {shape.nodes_per_domain}
        --largest-value {size}"""
    return json.loads(subprocess.check_output(words.split()))


@scenario
def coded_plan_is_true(trial: Trial) -> None:
    """With the memory that `plan` asks for, the data fits, and is safe again without a domain."""
    shape = trial.dice.choice([*SHAPES[:4], Shape(9, 3), Shape(12, 4), Shape(7, 1)])
    size = trial.dice.choice([140_000, MIB, 4 * MIB])
    keys = [f"planned/{index}" for index in range(200 * MIB // size)]
    plan = _plan_for(shape, len(keys) * size, size)
    job = trial.launch(replace(shape, memory_mib=plan["memory_setting_mib"]))
    trial.reached[f"blocks of {size} on {shape.nodes} nodes"] += len(keys)
    for when in ("at first", "when overwritten"):
        _demand_room(trial, _put_all(job, keys, size), when)
    found = job.locate(keys[0])["fragments"]
    code = f"{found['needed']}+{len(found['keepers']) - found['needed']}"
    trial.demand(code in plan["codes"], f"the code is {code}, but the plan has {plan['codes']}")
    crash(job, job.nodes_in(trial.dice.randrange(3)))
    trial.demand_recovery()
    await_status(job, "all blocks are safe", lambda it: it["survives"]["any_domain"])
    _demand_room(trial, _put_all(job, keys, size), "without a domain")
    end_without_leaks(trial)
