"""Keepers of fragments crash, pause and are cut off, during bursts and rebuilds."""

from __future__ import annotations

import time
from typing import Any

from cables import LARGE_LOST, RESET, SOME_LOST, SOME_RESET, Cables
from checks import RECOVERY_SECONDS
from job import Shape
from meaning import ANSWERED
from record import MIB, NEVER, STOCK_BLOCK_BYTES, STOCK_BLOCKS, Call
from trial import Trial, scenario

from .coded import (
    SHAPES,
    await_status,
    crash,
    end_without_leaks,
    promised_loss,
    start_burst,
    stocked_job,
    with_settings,
)
from .fill_losses import lost_keys
from .fills import await_fillers, members
from .operators import reset


def _has_whole_council(status: Any) -> bool:
    return bool(status["council"]["up"] == status["council"]["seats"])


def _survives_more(status: Any) -> bool:
    return _has_whole_council(status) and status["survives"]["nodes"] > 0


@scenario
def coded_status_is_true(trial: Trial) -> None:
    """As soon as `status` says that the job survives some loss, it gets that loss, in a burst."""
    cables = Cables()
    job = stocked_job(trial)
    cables.shape(job.shape.nodes, 100)
    for _ in range(7):
        start_burst(job)
        status = await_status(job, "the job survives a loss", _survives_more)
        # A put that follows the report is promised only two nodes or a domain.
        most = min(max(2, job.shape.nodes_per_domain), (status["council"]["seats"] - 1) // 2)
        nodes = trial.dice.sample(range(job.shape.nodes), min(status["survives"]["nodes"], most))
        if status["survives"]["any_domain"] and trial.dice.random() < 0.7:
            nodes = job.nodes_in(job.shape.domain_of(nodes[0]))
        trial.reached[f"losses while {status['verdict']}"] += 1
        ranks = crash(job, nodes)
        trial.nap(0, 1.5)
        trial.restart(ranks)
        trial.nap(0, trial.dice.choice([0, 4]))
    trial.demand_recovery()
    cables.unshape()
    job.await_safety()
    end_without_leaks(trial)


@scenario
def coded_chassis_and_more(trial: Trial) -> None:
    """A chassis loses power in a burst. More nodes follow, as soon as `status` allows each."""
    cables = Cables()
    job = stocked_job(trial, trial.dice.choice([Shape(16, 4), Shape(20, 4), Shape(28, 4)]))
    cables.shape(job.shape.nodes, 100)
    nodes = job.nodes_in(trial.dice.randrange(4))
    for _ in range(4):
        start_burst(job)
        trial.nap(0, 0.3)
        cables.cut(nodes, trial.others(nodes))
        cables.cut_guests(nodes)
        crash(job, nodes)
        trial.demand_recovery()
        status = await_status(job, "the job survives a loss", _survives_more, 90)
        trial.reached["unsafe blocks at a loss"] += status["blocks"]["unsafe"]
        nodes = trial.dice.sample(list(job.alive), 1)
    cables.unshape()
    await_status(job, "all blocks are safe", lambda it: it["survives"]["any_domain"], 90)
    cables.mend()
    end_without_leaks(trial)


@scenario
def coded_second_loss(trial: Trial) -> None:
    """Two domains die in turn. Puts made between them survive. A reset takes only what is Lost."""
    cables = Cables()
    job = stocked_job(trial, trial.dice.choice([Shape(20, 4), Shape(15, 3), Shape(16, 4)]))
    job.record.may_lose = True
    cables.shape(job.shape.nodes, 100)
    first, second = (job.nodes_in(domain) for domain in trial.dice.sample(range(4), 2))
    trial.nap(1)
    crash(job, first)
    since = time.monotonic()
    start_burst(job)
    trial.nap(0.3, 1.5)
    crash(job, second)
    names = [f"node{node}" for node in first + second]
    job.command("recover", "--accept-old-values", "--dead", *names, exit_codes=(0, 1))
    cables.unshape()
    trial.nap(2)
    lost, began = lost_keys(trial, since, seconds=8), time.monotonic()
    trial.reached["lost blocks"] += len(lost)
    await_status(job, f"{len(lost)} are lost", lambda it: it["blocks"]["lost"] == len(lost), 10)
    for key in sorted(lost)[:20]:
        found = job.locate(key)["fragments"]
        left = [each for each in found["keepers"] if each["state"] == "up"]
        trial.demand(len(left) < found["needed"], f"{key} is Lost, but has {found}")
    job.record.calls += [Call("put", key, began, sent="lost", timeout=NEVER) for key in lost]
    reset(job, lost)
    trial.restart(first + second)
    trial.demand_recovery()
    job.await_safety()
    end_without_leaks(trial)


@scenario
def coded_storm(trial: Trial) -> None:
    """Any nodes pause, slow down or lose packets, and two crash, while ranks and guests race."""
    cables = Cables()
    job = stocked_job(trial, steps_a_second=120)
    everyone = list(range(job.shape.nodes))
    cables.shape(len(everyone), 400)
    trial.restart(guests := [-1, -2, -3])
    faults = ["crash"] * 2 + ["pause", "cut", "one way", "lossy", "slow"] * 3
    dead: list[int] = []
    for fault in trial.dice.sample(faults, len(faults)):
        nodes = trial.dice.sample(everyone, trial.dice.choice([1, 2, 3, len(everyone) // 2]))
        paused = [rank for rank in job.ranks_on(nodes) if rank in job.alive and fault == "pause"]
        job.pause(paused)
        if fault == "crash":
            dead += crash(job, nodes[:1])
        elif fault == "cut":
            cables.cut(nodes, trial.others(nodes), trial.dice.choice(["drop", RESET]))
        elif fault == "one way":
            cables.cut_one_way(nodes, trial.dice.sample(trial.others(nodes), 3))
        elif fault == "lossy":
            cables.cut(nodes, everyone, trial.dice.choice([SOME_LOST, SOME_RESET, LARGE_LOST]))
        elif fault == "slow":
            cables.narrow(nodes[0], 5)
        trial.nap(0.1, 2.5)
        job.resume(paused)
        cables.narrow(nodes[0], 400)
        if trial.dice.random() < 0.7:
            cables.mend()
            trial.nap(0, 1.5)
    cables.mend()
    cables.unshape()
    trial.demand_recovery(hurt=guests)
    trial.restart(dead)
    job.ask(guests, "rest", seconds=20)
    job.dismiss(guests)
    end_without_leaks(trial)


@scenario
def coded_last_domain(trial: Trial) -> None:
    """Two of three domains die, the second as soon as `status` allows it. Then both restart."""
    shapes = [Shape(9, 3, ranks_per_node=2), Shape(15, 5), Shape(13, 4, more_in_first_domain=1)]
    job = stocked_job(trial, trial.dice.choice(shapes), steps_a_second=40)
    for _ in range(2):
        first, second = (job.nodes_in(domain) for domain in trial.dice.sample(range(3), 2))
        dead = []
        for nodes in (first, second):
            start_burst(job)
            await_status(job, "a domain may die", lambda it: it["survives"]["any_domain"])
            dead += crash(job, nodes)
        job.command("recover", "--accept-old-values", "--dead", *(f"node{n}" for n in second))
        trial.demand_recovery()
        trial.nap(0, 3)
        trial.restart(dead)
        job.await_safety()
    end_without_leaks(trial)


@scenario
def coded_slow_calls(trial: Trial) -> None:
    """Blocks take several tries on slow links, with `retry_for`, while nodes pause and crash."""
    cables = Cables()
    job = stocked_job(trial, with_settings(trial.dice.choice(SHAPES[:4]), RETRY_FOR="60"), 5)
    cables.shape(job.shape.nodes, 30)
    victims = promised_loss(trial)
    writers = trial.dice.sample(job.ranks_on(trial.others(victims)), 3)
    for turn in range(3):
        for place, rank in enumerate(writers):
            job.tell([rank], "put_each", keys=[f"slow/{place // 2}"], size=8 * MIB)
            job.tell([rank], "read", keys=[f"slow/{place % 2}"], seconds=1)
        trial.nap(1, 4)
        job.pause(sleepers := trial.dice.sample(list(job.alive), 3))
        trial.nap(0.2, 2.5)
        job.resume(sleepers)
        trial.nap(0, 2)
        crash(job, victims if turn == 1 else [])
        job.await_answers(writers, seconds=130)
    cables.unshape()
    end_without_leaks(trial)


@scenario
def coded_bad_links(trial: Trial) -> None:
    """One node cannot reach many keepers, but reaches its fellow holders. Every rank can read."""
    cables = Cables()
    job = stocked_job(trial, Shape(16, 4), steps_a_second=30)
    node, *fellows = trial.dice.sample(members(job, "primary", "up"), 4)
    far = trial.dice.sample(trial.others([node, *fellows]), trial.dice.choice([3, 6, 7, 9]))
    trial.reached["links cut"] += len(far)
    cables.cut([node], far)
    keys = [f"stock/{STOCK_BLOCK_BYTES}/{index}" for index in range(STOCK_BLOCKS)]
    readers, began = [node, fellows[0], far[0]], time.monotonic()
    job.ask(readers, "read", keys=keys, seconds=RECOVERY_SECONDS)
    reads = [c for c in job.calls() if c.op == "get" and c.begin > began and c.status in ANSWERED]
    for name in (job.alive[rank].facts.name for rank in readers):
        unread = set(keys) - {read.key for read in reads if read.process == name}
        trial.demand(not unread, f"{name} could not read {len(unread)} blocks for 30 s")
    trial.demand_blocks(MIB)
    cables.mend()
    end_without_leaks(trial)


@scenario
def coded_hasty_operator(trial: Trial) -> None:
    """More keepers are away than a block can spare. No reset and no restart may cost it."""
    cables = Cables()
    job = stocked_job(trial, Shape(16, 4), steps_a_second=40)
    nodes = trial.dice.sample(range(16), 7)
    dead, hidden = nodes[:2], nodes[2:]
    cables.cut(nodes, trial.others(nodes) + [16], trial.dice.choice(["drop", RESET]))
    crash(job, dead)
    trial.nap(2)
    job.command("recover", "--reset-lost", exit_codes=(0, 1, 2))
    aliases = {}
    for rank in hidden:
        aliases[rank] = job.set_aside(rank)
        job.start([rank], spare=16)
    trial.nap(6)
    opened = job.drop_unanswered(hidden)
    trial.reached["keepers replaced"] += len(opened)
    for rank in set(hidden) - set(opened):
        job.alive[rank] = job.alive.pop(aliases.pop(rank))
        job.record.processes.remove(job.alive[rank].facts)
        job.record.processes.append(job.alive[rank].facts)
    cables.mend()
    trial.carry_on(opened)
    job.ask(aliases.values(), "rest", seconds=0)
    job.dismiss(aliases.values())
    trial.demand_recovery(hurt=hidden)
    end_without_leaks(trial)


@scenario
def coded_fill(trial: Trial) -> None:
    """Two holders of heads die. During the fill, its members pause, and then one more dies."""
    cables = Cables()
    job = stocked_job(trial, trial.dice.choice(SHAPES[:2]), steps_a_second=40)
    trial.stock(100 * job.size, MIB // 16)
    cables.shape(job.size, 50)
    dead = crash(job, trial.dice.sample(members(job, "primary", "up"), 2))
    await_fillers(trial)
    for state in trial.dice.choices(["filling", "primary", "up"], k=2):
        job.pause(sleepers := members(job, state)[:1])
        trial.nap(0.3, 1.5)
        job.resume(sleepers)
    trial.reached["ranges filling at the third crash"] += job.status()["ranges"]["filling"]
    dead += crash(job, trial.dice.sample(members(job, "filling", "primary", "up"), 1))
    trial.demand_recovery()
    trial.restart(dead)
    trial.nap(3)
    cables.unshape()
    job.await_safety()
    end_without_leaks(trial)
