"""Nodes that are paused or cut off, and come back with old data."""

from __future__ import annotations

from cables import RESET, SOME_LOST, SOME_RESET, Cables
from job import FORWARDING, Shape
from trial import Trial, scenario


@scenario
def long_pause(trial: Trial) -> None:
    """A node stops for 20 s with calls queued, and reads the moment that it wakes."""
    job = trial.launch(Shape(nodes=8, nodes_per_domain=2, ranks_per_node=2))
    trial.load(steps_a_second=600)
    trial.demand_recovery()
    sleepers = job.ranks_on([trial.dice.randrange(8)])
    job.pause(sleepers)
    trial.demand_recovery(hurt=sleepers)
    job.tell(sleepers, "read", keys=trial.probes, seconds=10)
    trial.nap(20)
    job.resume(sleepers)
    trial.nap(2)
    trial.end()


def _flicker(trial: Trial, settings: dict[str, str]) -> None:
    job = trial.launch(Shape(nodes=9, nodes_per_domain=3, settings=settings))
    trial.load(threads=4, steps_a_second=2000)
    for _ in range(16):
        sleepers = trial.dice.sample(range(9), trial.dice.choice([1, 1, 2, 3, 5, 9]))
        job.pause(sleepers)
        trial.nap(0.1, trial.dice.choice([0.5, 0.5, 2.2]))
        for rank in sleepers:
            job.resume([rank])
            trial.nap(0, 0.05)
        trial.nap(0, 0.5)
    trial.demand_recovery()
    trial.end()


@scenario
def short_pauses(trial: Trial) -> None:
    """Pauses of about the time that it takes to be suspended, of one rank or of all."""
    _flicker(trial, FORWARDING)


@scenario
def two_of_one_rank(trial: Trial) -> None:
    """A paused rank is started again, and then the old process wakes with calls queued."""
    job = trial.launch(Shape(nodes=6, nodes_per_domain=2))
    trial.load()
    for rank in (0, 3, 4):
        trial.nap(1.5)
        job.pause([rank])
        old = job.set_aside(rank)
        trial.restart([rank])
        trial.demand_recovery(hurt=[old])
        job.tell([old], "read", keys=trial.probes, seconds=0.2)
        job.resume([old])
        trial.nap(0.5)
        job.kill([old])
    trial.end()


@scenario
def partitions(trial: Trial) -> None:
    """A domain cut off, a node cut off, two equal halves, and three parts with no majority."""
    cables = Cables()
    job = trial.launch(Shape(nodes=12, nodes_per_domain=3, settings=FORWARDING))
    trial.load()
    for nodes in (job.nodes_in(trial.dice.randrange(4)), [trial.dice.randrange(12)]):
        trial.nap(1.5)
        cables.cut(nodes, trial.others(nodes))
        trial.demand_recovery(hurt=nodes)
        trial.nap(2.2)
        cables.mend()
    for parts in (2, 3):
        trial.nap(1.5)
        nodes = trial.dice.sample(range(12), 12)
        for part in range(parts - 1):
            cables.cut(nodes[part::parts], trial.others(nodes[part::parts]))
        trial.nap(2.5)
        cables.mend()
        trial.demand_recovery()
    trial.end()


@scenario
def one_way_cuts(trial: Trial) -> None:
    """A node that is deaf, one that is mute, and single links that fail in one direction."""
    cables = Cables()
    trial.launch(Shape(nodes=8, nodes_per_domain=2))
    trial.load()
    for kind in ("deaf", "mute", "link", "link"):
        trial.nap(1.5)
        one, other = trial.dice.sample(range(8), 2)
        rest = trial.others([one])
        cuts = {"deaf": (rest, [one]), "mute": ([one], rest), "link": ([one], [other])}
        cables.cut_one_way(*cuts[kind])
        trial.demand_recovery(hurt=[one, other])
        trial.nap(2)
        cables.mend()
    trial.demand_recovery()
    trial.end()


@scenario
def bad_cables(trial: Trial) -> None:
    """Lost packets, connections that keep breaking, and live nodes that refuse connections."""
    cables = Cables()
    trial.launch(Shape(nodes=9, nodes_per_domain=3, settings=FORWARDING))
    trial.load()
    everyone = trial.others([])
    for fate, count in ((SOME_LOST, 2), (SOME_RESET, 9), (RESET, 2), (RESET, 4)):
        trial.nap(1)
        nodes = trial.dice.sample(everyone, count)
        cables.cut(nodes, everyone, fate)
        trial.nap(3)
        cables.mend()
        trial.demand_recovery()
    trial.end()


@scenario
def stale_survivors(trial: Trial) -> None:
    """Some nodes miss writes. As they return, two of the others or a whole domain die."""
    cables = Cables()
    job = trial.launch(Shape(nodes=8, nodes_per_domain=2, settings=FORWARDING))
    trial.load(threads=4, steps_a_second=3000)
    for _ in range(6):
        trial.nap(2)
        absent = trial.dice.sample(range(8), trial.dice.randint(1, 3))
        paused = absent[: trial.dice.randint(0, len(absent))]
        cables.cut(absent, trial.others(absent))
        job.pause(paused)
        trial.nap(0.2, 1.2)
        domain = job.nodes_in(trial.dice.randrange(4))
        victims = trial.dice.choice([domain, *[trial.dice.sample(trial.others(absent), 2)] * 2])
        job.kill(victims)
        cables.mend()
        job.resume(set(paused) - set(victims))
        trial.demand_recovery()
        trial.restart(victims)
    trial.end()
