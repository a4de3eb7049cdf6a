"""Full memory, and the most that the API allows."""

from __future__ import annotations

from job import Shape
from meaning import settled, show
from record import MIB
from trial import EVERYTHING, Trial, scenario


def _fill_and_kill(trial: Trial, shape: Shape, nodes: list[int]) -> None:
    job = trial.launch(shape)
    job.ask([0], "write", keys=trial.probes, size=0, seconds=10)
    trial.load({**EVERYTHING, "hoard": 40, "block": 0})
    trial.nap(5)
    job.kill(nodes)
    trial.demand_recovery()
    trial.nap(2)
    trial.end()
    if not any(call.status == "full" for call in job.calls()):
        trial.breaches.append("the store never said Full")


@scenario
def full_memory(trial: Trial) -> None:
    """The store is filled until it refuses. Then two nodes die, or one domain of three."""
    pair = trial.dice.choice([[0, 2], [1, 7], [3, 5]])
    _fill_and_kill(trial, Shape(nodes=8, nodes_per_domain=2, memory_mib=64), pair)
    _fill_and_kill(trial, Shape(nodes=9, nodes_per_domain=3, memory_mib=64), [3, 4, 5])


@scenario
def always_fits(trial: Trial) -> None:
    """A full store takes erases and rewrites of the same size, before and after two nodes die."""
    job = trial.launch(Shape(nodes=8, nodes_per_domain=2, memory_mib=64))
    job.ask([0], "write", keys=trial.probes, size=0, seconds=10)
    kept = {size: [f"kept/{size}/{index}" for index in range(32)] for size in (100, MIB // 4)}
    for size, keys in kept.items():
        job.ask([0], "write", keys=keys, size=size, seconds=10)
    trial.load({"hoard": 4, "cold": 1})
    trial.nap(4)
    if not any(call.status == "full" for call in job.calls()):
        trial.breaches.append("the store never said Full")
    for deaths in (0, 2, 0, 0):
        job.kill(trial.dice.sample(range(8), deaths))
        for size, keys in kept.items():
            job.ask([trial.dice.choice(list(job.alive))], "write", keys=keys, size=size, seconds=10)
        trial.nap(1)
    job.ask([trial.dice.choice(list(job.alive))], "erase", keys=kept[100] + kept[MIB // 4])
    trial.demand_recovery()
    trial.end()
    for call in settled(job.calls()):
        if call.status == "full" and call.key.startswith("kept/"):
            trial.breaches.append(f"{show(call)} needed no more room")


@scenario
def refused_bytes(trial: Trial) -> None:
    """Large writes that lose their race, or find the store full, must not pile up in memory."""
    trial.launch(Shape(nodes=5, nodes_per_domain=1, memory_mib=128))
    trial.load({"lose": 1, "hoard": 1, "cold": 1}, threads=2, steps_a_second=200)
    trial.nap(10)
    job = trial.job
    job.ask(job.alive, "rest", seconds=5)
    # Erasing must make room again.
    job.ask([0], "erase", keys=[call.key for call in job.calls() if call.key.startswith("hoard/")])
    trial.demand_recovery()
    trial.end()


@scenario
def big_bursts(trial: Trial) -> None:
    """All ranks write and read large blocks at once, while a node pauses and another dies."""
    job = trial.launch(Shape(nodes=8, nodes_per_domain=2, memory_mib=512))
    trial.load({"block": 10, "hot": 3}, threads=4, steps_a_second=400)
    sleeper, victim = trial.dice.sample(range(8), 2)
    trial.nap(2)
    job.pause([sleeper])
    trial.nap(3)
    job.resume([sleeper])
    job.kill([victim])
    trial.demand_recovery()
    trial.nap(2)
    trial.end()


@scenario
def extremes(trial: Trial) -> None:
    """The largest value, a huge batch with and without a majority, and a wait by default."""
    job = trial.launch(Shape(nodes=6, nodes_per_domain=2))
    job.ask([0], "burst", keys=["x" * 1024], size=64 * MIB - 24)
    job.ask([1], "burst", keys=[f"many/{index}" for index in range(60_000)], size=0)
    job.pause([0, 1, 2, 3])
    job.ask([4], "burst", keys=[f"more/{index}" for index in range(20_000)], size=0)
    job.resume([0, 1, 2, 3])
    trial.demand_recovery()
    job.ask([2], "wait_in_vain")
    trial.end()


@scenario
def floods(trial: Trial) -> None:
    """The largest batch that the header allows, and one of 2 GiB. Then erase_prefix undoes them."""
    job = trial.launch(Shape(nodes=6, nodes_per_domain=2, memory_mib=4096))
    job.ask([0], "flood", keys=1 << 20, size=8, op="too_many")
    job.ask([0], "flood", keys=1 << 17, size=8)
    job.ask([1], "flood", keys=512, size=4 * MIB)
    trial.demand_recovery()
    trial.nap(2)
    # The record has no write of these keys, so any that the last scan lists is a breach.
    job.ask([2], "erase_prefix", prefix="flood/")
    trial.end()


@scenario
def full_queue(trial: Trial) -> None:
    """A rank fills eight queues to the limit, and has other calls to make besides."""
    job = trial.launch(Shape(nodes=6, nodes_per_domain=2))
    trial.load(steps_a_second=300)
    job.ask([4], "fill_queues", count=8, size=1 << 17)
    job.pause([0, 1, 2, 3])
    job.ask([4], "fill_queues", count=8, size=1 << 17)
    job.resume([0, 1, 2, 3])
    trial.demand_recovery()
    trial.end()
