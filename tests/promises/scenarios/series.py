"""One failure after another, each before the job has come to rest."""

from __future__ import annotations

from dataclasses import replace

from cables import Cables
from job import FORWARDING, Shape
from meaning import show
from record import LEDGER_KEYS
from trial import EVERYTHING, Trial, scenario


@scenario
def loss_after_pauses(trial: Trial) -> None:
    """Eight nodes pause in turn. Then one of them, and another, lose power."""
    cables = Cables()
    job = trial.launch(Shape(nodes=12, nodes_per_domain=3, ranks_per_node=2, settings=FORWARDING))
    trial.load({**EVERYTHING, "block": 0}, threads=2, steps_a_second=500)
    *sleepers, other = trial.dice.sample(range(12), 9)
    for node in sleepers:
        job.pause(job.ranks_on([node]))
        trial.demand_recovery(hurt=job.ranks_on([node]))
        job.resume(job.ranks_on([node]))
        trial.nap(0.7)
    for node in (sleepers[0], other):
        cables.cut([node], trial.others([node]))
        job.kill(job.ranks_on([node]))
        trial.demand_recovery()
    cables.mend()
    trial.end()


@scenario
def middle_values(trial: Trial) -> None:
    """Values around 32 and 128 KiB at 1 Gbit/s, as nodes fail while others are being filled."""
    cables = Cables()
    cables.shape(8, 1000)
    job = trial.launch(Shape(nodes=8, nodes_per_domain=2, settings=FORWARDING))
    trial.stock(LEDGER_KEYS, 1000)
    trial.load({"middle": 10, "count": 3, "churn": 1, "ledger": 1}, steps_a_second=800)
    for _ in range(8):
        victim, sleeper, loner = trial.dice.sample(range(8), 3)
        job.kill([victim])
        trial.nap(0, 0.3)
        trial.restart([victim])
        trial.nap(0, 0.3)
        job.pause([sleeper])
        cables.cut([loner], trial.others([loner]))
        trial.nap(0.1, 1.2)
        cables.mend()
        job.resume([sleeper])
        trial.demand_recovery()
        trial.nap(1)
    trial.end()


@scenario
def repair_in_a_flood(trial: Trial) -> None:
    """Two nodes lose power while writers offer links of 200 Mbit/s many times what they carry."""
    cables = Cables()
    job = trial.launch(Shape(nodes=10, nodes_per_domain=2))
    trial.stock(3000, 100_000)
    cables.shape(10, 200)
    trial.load({"torrent": 1, "count": 1}, threads=4, steps_a_second=2000)
    trial.nap(2)
    nodes = trial.dice.sample(range(10), 2)
    cables.cut(nodes, trial.others(nodes))
    job.kill(nodes)
    trial.demand_recovery()
    trial.nap(3)
    cables.mend()
    trial.restart(nodes)
    trial.nap(3)
    trial.demand_recovery()
    cables.unshape()
    trial.end()


@scenario
def crowded_spares(trial: Trial) -> None:
    """Whole domains restart on one spare each. Then such a spare and another node die."""
    job = trial.launch(Shape(nodes=12, nodes_per_domain=3, ranks_per_node=2, settings=FORWARDING))
    trial.stock(LEDGER_KEYS, 1000)
    trial.load({"ledger": 1, "count": 3, "cold": 3, "hot": 3}, threads=1, steps_a_second=300)
    first, second, third, _ = (job.nodes_in(d) for d in trial.dice.sample(range(4), 4))
    for spare, nodes in ((12, first), (15, second)):
        job.kill(job.ranks_on(nodes))
        trial.restart(job.ranks_on(nodes), spare)
        trial.demand_recovery()
        job.await_safety()
    victims = job.ranks_on([*first, third[0]])
    job.kill(victims)
    trial.demand_recovery()
    trial.restart(victims)
    job.await_safety()
    job.kill(job.ranks_on([*second, first[0]]))
    trial.demand_recovery()
    trial.end()


@scenario
def prefixes_erased(trial: Trial) -> None:
    """A prefix is erased while one node is being filled and another fails. It must stay erased."""
    job = trial.launch(Shape(nodes=6, nodes_per_domain=1))
    trial.load({"hot": 1, "count": 1}, steps_a_second=300)
    for turn in range(6):
        eraser, learner, victim = trial.dice.sample(range(6), 3)
        keys = [f"doomed/{turn}/{index}" for index in range(4000)]
        job.ask([eraser], "write", keys=keys, size=3000, seconds=10)
        job.pause([learner])
        trial.nap(0.6)
        if turn % 2:
            job.kill([learner])
            trial.restart([learner])
        else:
            job.resume([learner])
        job.tell([eraser], "erase_prefix", prefix=f"doomed/{turn}/")
        trial.nap(0, 0.02)
        job.kill([victim])
        job.await_answers([eraser])
        trial.restart([victim])
        job.await_safety()
        job.ask([learner], "read", keys=keys, seconds=10)
    for task in (call for call in job.calls() if call.op == "erase_prefix"):
        trial.demand(task.number == 4000, f"of 4000 keys, {show(task)}")
        erases = (replace(task, op="erase", key=f"{task.key}{index}") for index in range(4000))
        job.record.calls += erases
    trial.end()


@scenario
def flappers_needed(trial: Trial) -> None:
    """Three of 7 nodes pause until the job keeps them out. Then two others die."""
    job = trial.launch(Shape(nodes=7, nodes_per_domain=1))
    trial.load({"light": 3, "count": 1}, threads=2, steps_a_second=300)
    nodes = trial.dice.sample(range(7), 5)
    for _ in range(4):
        job.pause(nodes[:3])
        trial.nap(2.5)
        job.resume(nodes[:3])
        trial.nap(3, 4)
    job.kill(nodes[3:])
    trial.demand_recovery()
    trial.end()


@scenario
def slow_node_needed(trial: Trial) -> None:
    """One of 5 nodes cannot carry its load for 70 s. As its link is mended, two others die."""
    cables = Cables()
    cables.shape(5, 1000)
    job = trial.launch(Shape(nodes=5, nodes_per_domain=1))
    trial.load({"light": 3, "warm": 1}, threads=8, steps_a_second=500)
    slow, *victims = trial.dice.sample(range(5), 3)
    cables.narrow(slow, 0.3, queue_ms=1500)
    trial.nap(70)
    cables.unshape()
    job.kill(victims)
    trial.demand_recovery()
    trial.end()
