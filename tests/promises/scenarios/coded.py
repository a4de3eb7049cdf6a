"""The steps that the scenarios of erasure-coded blocks share."""

from __future__ import annotations

import time
from collections.abc import Callable
from dataclasses import replace
from typing import Any

from job import FORWARDING, Job, Shape, Stuck
from record import MIB, STOCK_BLOCK_BYTES, STOCK_BLOCKS, WRITES
from trial import Trial

BLOCK_CALLS: dict[str, float] = {"state": 4, "old_block": 3, "cold_block": 1, "light": 3}
SHAPES = [
    Shape(16, 4),
    Shape(12, 3, settings=FORWARDING),
    Shape(8, 2, ranks_per_node=2),
    Shape(10, 2),
    Shape(13, 3, more_in_first_domain=1),
    Shape(28, 4),  # It has two crews.
]
# Keepers list all their fragments to the primaries once a minute.
SWEEP_SECONDS = 75


def with_settings(shape: Shape, **settings: str) -> Shape:
    return replace(shape, settings={**shape.settings, **settings})


def stocked_job(trial: Trial, shape: Shape | None = None, steps_a_second: float = 80) -> Job:
    job = trial.launch(shape or trial.dice.choice(SHAPES))
    trial.reached[f"jobs of {job.shape.nodes} nodes"] += 1
    trial.stock(STOCK_BLOCKS, STOCK_BLOCK_BYTES)
    await_status(job, "all blocks are coded", lambda it: it["blocks"]["coded"] == STOCK_BLOCKS)
    trial.load(BLOCK_CALLS, threads=2, steps_a_second=steps_a_second)
    return job


def await_status(job: Job, what: str, holds: Callable[[Any], object], seconds: float = 60) -> Any:
    deadline = time.monotonic() + seconds
    while not holds(status := job.status()):
        if time.monotonic() > deadline:
            raise Stuck(f"waited {seconds} s until {what}: {status}")
    return status


def start_burst(job: Job, ranks: list[int] | None = None) -> None:
    """Each rank rewrites its own blocks."""
    for rank in ranks or job.alive:
        keys = [f"burst/{rank}/{index}" for index in range(3)]
        job.tell([rank], "write", keys=keys, size=MIB // 2, seconds=10)


def promised_loss(trial: Trial) -> list[int]:
    """Two of the nodes that run, or those of one domain."""
    job = trial.job
    nodes = sorted({rank // job.shape.ranks_per_node for rank in job.alive if rank >= 0})
    domain = job.nodes_in(job.shape.domain_of(trial.dice.choice(nodes)))
    return trial.dice.choice([trial.dice.sample(nodes, 2), sorted(set(domain) & set(nodes))])


def crash(job: Job, nodes: list[int]) -> list[int]:
    """They stop first, so that all fail at one instant. Returns their ranks."""
    job.pause(ranks := [rank for rank in job.ranks_on(nodes) if rank in job.alive])
    job.kill(ranks)
    return ranks


def end_without_leaks(trial: Trial) -> None:
    """Reads every key and erases it. No fragment may then be left."""
    job = trial.job
    trial.audit(ranks := list(job.alive))
    trial.reached["blocks audited"] += job.status()["blocks"]["coded"]
    keys = sorted({call.key for call in job.calls() if call.op in WRITES})
    for place, rank in enumerate(ranks):
        job.tell([rank], "erase", keys=keys[place :: len(ranks)])
    job.await_answers(ranks)
    for prefix in sorted({key[0] for key in keys}):  # For erases that ended Unavailable.
        job.ask(ranks[:1], "erase_prefix", prefix=prefix)
    job.ask(ranks, "rest", seconds=10)
    await_status(
        job, "no fragment is left", lambda it: not it["blocks"]["fragment_bytes"], SWEEP_SECONDS
    )
    job.ask(ranks, "close")
    job.dismiss(ranks)
