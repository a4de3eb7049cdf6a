"""Too few processors, and too little network."""

from __future__ import annotations

import os

from cables import CONGESTED, Cables
from job import FORWARDING, Shape
from record import MIB
from trial import EVERYTHING, Trial, scenario

SMALL_CALLS: dict[str, float] = {**EVERYTHING, "block": 0}


def _core(place: int) -> int:
    """Each scenario names another place, so that those that run together do not share a core."""
    cores = sorted(os.sched_getaffinity(0))
    return cores[-1 - place % len(cores)]


def _fill_queues(trial: Trial, core: int, rivals: int) -> None:
    job = trial.launch(Shape(nodes=18, nodes_per_domain=6))
    job.confine(core, rivals)
    trial.load(steps_a_second=900)
    ranks = trial.dice.sample(range(18), 18)
    flooders, sleepers = ranks[:3], ranks[6:]
    job.ask(flooders, "fill_queues", count=4, size=1 << 17)
    job.pause(sleepers)
    job.ask(flooders, "fill_queues", count=4, size=1 << 17)
    job.resume(sleepers)
    trial.demand_recovery()
    trial.end()


@scenario
def starved_queues(trial: Trial) -> None:
    """18 ranks on one core. Three fill their queues, with and without a majority."""
    _fill_queues(trial, _core(0), rivals=0)


@scenario
def crowded_queues(trial: Trial) -> None:
    """The same, with 8 processes that compute on that core."""
    _fill_queues(trial, _core(3), rivals=8)


@scenario
def paused_in_a_flood(trial: Trial) -> None:
    """A rank with a full queue and writes under way is stopped until all of them are overdue."""
    job = trial.launch(Shape(nodes=6, nodes_per_domain=2))
    trial.load(SMALL_CALLS, steps_a_second=300)
    for rank in trial.dice.sample(range(6), 3):
        # With the others stopped, nothing that it starts is answered.
        job.pause(trial.others([rank]))
        job.tell(
            [rank], "write_behind", gets=100_000, keys=[f"behind/{rank}/{i}" for i in range(50)]
        )
        trial.nap(0.8)
        job.pause([rank])
        trial.nap(2.2)
        job.resume([rank])
        job.await_answers([rank])
        job.resume(trial.others([rank]))
        trial.demand_recovery()
    trial.end()


@scenario
def starved_bursts(trial: Trial) -> None:
    """10 ranks share a core with 24 busy processes. Each writes and reads 30 MiB, and one dies."""
    job = trial.launch(Shape(nodes=10, nodes_per_domain=2))
    job.confine(_core(1), rivals=24)
    trial.load(steps_a_second=300)
    for deaths in (0, 1, 0):
        for rank in job.alive:
            job.tell([rank], "burst", keys=[f"burst/{rank}/{i}" for i in range(60)], size=MIB // 2)
        trial.nap(0.2, 0.6)
        job.kill(trial.dice.sample(range(10), deaths))
        job.await_answers(job.alive)
    trial.demand_recovery()
    trial.end()


@scenario
def starved_halves(trial: Trial) -> None:
    """48 ranks share a core with 24 busy processes. Half are cut off; later a domain dies."""
    cables = Cables()
    job = trial.launch(Shape(nodes=24, nodes_per_domain=6, ranks_per_node=2, settings=FORWARDING))
    job.confine(_core(2), rivals=24)
    trial.load(SMALL_CALLS, threads=2, steps_a_second=1000)
    trial.nap(2)
    half = trial.dice.sample(range(24), 12)
    cables.cut(half, trial.others(half))
    trial.nap(5)
    cables.mend()
    trial.demand_recovery()
    trial.nap(3)
    nodes = job.nodes_in(trial.dice.randrange(4))
    cables.cut(nodes, trial.others(nodes))
    job.kill(job.ranks_on(nodes))
    trial.demand_recovery()
    cables.mend()
    trial.end()


@scenario
def congestion(trial: Trial) -> None:
    """The network carries fewer packets than the load wants. A domain loses power meanwhile."""
    cables = Cables()
    job = trial.launch(Shape(nodes=16, nodes_per_domain=4, settings=FORWARDING))
    trial.load(SMALL_CALLS, threads=4, steps_a_second=2000)
    nodes = job.nodes_in(trial.dice.randrange(4))
    trial.nap(1)
    cables.cut_one_way(trial.others([]), trial.others([]), CONGESTED)
    trial.nap(3)
    cables.cut(nodes, trial.others(nodes))
    job.kill(nodes)
    trial.demand_recovery()
    trial.nap(3)
    cables.mend()
    trial.end()


@scenario
def streaming_queues(trial: Trial) -> None:
    """Ranks keep a queue fed while their submits wait for room: on thin links, then cut off."""
    cables = Cables()
    cables.shape(6, 200)
    job = trial.launch(Shape(nodes=6, nodes_per_domain=2, memory_mib=256))
    trial.load({"hot": 1}, threads=1, steps_a_second=30)
    for rank, size in enumerate((20_000, 100_000, 1 << 20, 1 << 23)):
        job.tell([rank], "stream", size=size, seconds=16)
    trial.nap(6)
    cables.cut([0, 1, 2, 3], trial.others([]))
    trial.nap(8)
    cables.mend()
    job.await_answers(job.alive)
    cables.unshape()
    trial.demand_recovery()
    trial.nap(2)
    job.ask([5], "erase_prefix", prefix="flood/")  # Their values are not on record.
    trial.end()
