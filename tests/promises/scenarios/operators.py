"""Jobs that need `holdfast recover`, and what `holdfast status` says of them."""

from __future__ import annotations

import json
import time

from cables import RESET, Cables
from job import Job, Shape
from record import COUNTERS, Call
from trial import EVERYTHING, Trial, scenario


@scenario
def late_words(trial: Trial) -> None:
    """Half a job is cut off and dies. What it had sent arrives only after `recover`."""
    cables = Cables()
    for shape in (Shape(4, 2, ranks_per_node=2), Shape(6, 3), Shape(3, 1, ranks_per_node=2)):
        job = trial.launch(shape)
        trial.load({**EVERYTHING, "block": 0}, steps_a_second=1500)
        nodes = job.nodes_in(trial.dice.randrange(2)) if shape.nodes > 3 else [0, 1]
        job.command("recover", "--dead", f"node{nodes[0]}", exit_codes=(1,))  # It still answers.
        trial.nap(1)
        # The kernel goes on resending what a killed process wrote to its sockets.
        cables.cut(nodes, trial.others(nodes))
        trial.nap(0.05, 0.6)
        job.kill(job.ranks_on(nodes))
        job.declare_dead(nodes)
        cables.mend()
        trial.demand_recovery()
        trial.nap(2)
        trial.restart(job.ranks_on(nodes))
        trial.nap(1)
        trial.end()


def _holders(job: Job, key: str) -> list[int]:
    return [each["rank"] for each in json.loads(job.command("locate", key, "--json"))["holders"]]


def _held_only_by(job: Job, ranks: list[int], keys: list[str]) -> set[str]:
    """The keys that the death of those ranks would lose. It is asked while they still run."""
    return {key for key in keys if set(_holders(job, key)) <= set(ranks)}


def reset(job: Job, lost: set[str]) -> None:
    began = time.monotonic()
    job.command("recover", "--reset-lost")
    job.record.lost |= lost
    job.record.calls += [Call("erase", key, began, time.monotonic(), "ok") for key in lost]


@scenario
def reset_lost(trial: Trial) -> None:
    """Every holder of a key dies. It is Lost until it is reset, and no other key is."""
    job = trial.launch(Shape(nodes=16, nodes_per_domain=4, settings={"COPIES": "3"}))
    for _ in range(3):
        trial.stock(800, 100)
    keys = sorted({call.key for call in job.calls()})
    trial.demand(job.verdict() == "safe", "status does not call a whole job safe")
    key = trial.dice.choice(keys)
    holders = _holders(job, key)
    lost = _held_only_by(job, holders, keys)
    job.pause(holders)
    job.kill(holders)
    reader = trial.dice.choice(list(job.alive))
    job.ask([reader], "read", keys=keys, seconds=4)
    trial.demand(job.verdict() == "lost", "status does not say that keys are lost")
    unread = set(keys) - {call.key for call in job.calls() if call.op == "get" and call.seen}
    trial.demand(unread == lost, f"the death of {holders} does not explain {sorted(unread ^ lost)}")
    told = {call.key for call in job.calls() if call.status == "lost"}
    trial.demand(told == lost, f"{sorted(told ^ lost)} are either unreadable or Lost, but not both")
    reset(job, lost)
    job.ask([reader], "read", keys=keys, seconds=10)
    # The versions of the new values must still be above those of the lost ones.
    job.ask([reader], "claim", keys=keys)
    trial.demand_recovery()
    trial.demand(job.verdict() in ("safe", "degraded"), "status says that keys are unusable")
    trial.end()


@scenario
def reset_under_writes(trial: Trial) -> None:
    """A counter's holders die with answers unsent. No add may happen again after the reset."""
    cables = Cables()
    counters = [f"count/{index}" for index in range(COUNTERS)]
    for retry_for in ("0", "20"):
        job = trial.launch(Shape(12, 3, settings={"COPIES": "3", "RETRY_FOR": retry_for}))
        trial.load({"count": 1}, threads=4, steps_a_second=1000)
        guests = [-1, -2, -3]
        trial.restart(guests)
        holders = _holders(job, counters[0])
        lost = _held_only_by(job, holders, counters)
        reader, *others = trial.dice.sample(trial.others(holders), 9)
        trial.nap(1)
        cables.cut_one_way(holders, others[:4])
        trial.nap(0.1)
        job.pause(holders)
        job.kill(holders)
        trial.nap(0.5)
        job.declare_dead(holders, loses_keys=True)  # The cut hides their deaths from some ranks.
        job.ask([reader], "read", keys=counters, seconds=2)
        told = {call.key for call in job.calls() if call.status == "lost"}
        trial.demand(told == lost, f"the death of {holders} does not explain {sorted(told ^ lost)}")
        reset(job, lost)
        cables.mend()
        trial.demand_recovery(hurt=guests)
        trial.nap(2)
        job.ask(guests, "rest", seconds=10)
        job.dismiss(guests)
        trial.end()


@scenario
def recovered_twice(trial: Trial) -> None:
    """Each half of a job dies in turn, the second as soon as `status` calls the job safe again."""
    job = trial.launch(Shape(nodes=6, nodes_per_domain=3, ranks_per_node=2))
    trial.stock(1200, 100_000)
    trial.load({**EVERYTHING, "block": 0}, threads=2, steps_a_second=500)
    for domain in (0, 1, 0):
        trial.nap(0.5)
        nodes = job.nodes_in(domain)
        job.kill(job.ranks_on(nodes))
        job.declare_dead(nodes)
        trial.demand_recovery()
        trial.restart(job.ranks_on(nodes))
        job.await_safety()
    trial.end()


@scenario
def absent_holders(trial: Trial) -> None:
    """Every holder of a key is paused, then cut off, then behind a firewall. All of it returns."""
    cables = Cables()
    job = trial.launch(Shape(nodes=16, nodes_per_domain=4, settings={"COPIES": "3"}))
    trial.stock(800, 100)
    trial.load({"cold": 1, "warm": 2, "count": 1}, threads=1, steps_a_second=300)
    for fate in ("pause", "drop", RESET):
        key = f"stock/100/{trial.dice.randrange(800)}"
        holders = _holders(job, key)
        if fate == "pause":
            job.pause(holders)
        else:
            cables.cut(holders, trial.others(holders), fate)
        job.ask(trial.others(holders)[:1], "read", keys=[key], seconds=4)
        cables.mend()
        job.resume(holders if fate == "pause" else [])
        trial.demand_recovery()
        job.await_safety()
    trial.end()


@scenario
def hasty_operator(trial: Trial) -> None:
    """A key's last holders are behind a firewall. Neither a reset nor a restart may cost it."""
    cables = Cables()
    job = trial.launch(Shape(nodes=16, nodes_per_domain=4, settings={"COPIES": "3"}))
    trial.stock(800, 100)
    trial.load({"cold": 1, "warm": 2, "count": 1}, threads=1, steps_a_second=200)
    for deaths in (0, 2):
        key = f"stock/100/{trial.dice.randrange(800)}"
        holders = trial.dice.sample(_holders(job, key), 3)
        dead, hidden = holders[:deaths], holders[deaths:]
        cables.cut(holders, trial.others(holders), RESET)
        job.kill(dead)
        job.ask(trial.others(holders)[:1], "read", keys=[key], seconds=2)
        job.command("recover", "--reset-lost", exit_codes=(0, 1, 2))
        opened = job.try_to_replace(hidden, spare=16, seconds=4)
        trial.demand(not opened, f"restarts replaced {opened}, the last holders of {key}")
        job.command("recover", "--reset-lost", exit_codes=(0, 1, 2))
        cables.mend()
        trial.demand_recovery()
        trial.restart(dead)
        job.await_safety()
    trial.end()
