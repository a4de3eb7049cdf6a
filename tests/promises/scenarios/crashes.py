"""Nodes that die, and come back empty."""

from __future__ import annotations

from cables import LARGE_LOST, Cables
from job import FORWARDING, Shape
from record import LEDGER_KEYS, MIB
from trial import EVERYTHING, Trial, scenario


@scenario
def quick(trial: Trial) -> None:
    """A pause, two nodes killed, rank 0 restarted, a domain killed."""
    job = trial.launch(Shape(nodes=10, nodes_per_domain=2, settings=FORWARDING))
    trial.load(threads=2, steps_a_second=300)
    trial.nap(1)
    job.pause([7])
    trial.demand_recovery(hurt=[7])
    trial.nap(1)
    job.resume([7])
    trial.nap(2)
    job.kill([0, 5])
    trial.demand_recovery()
    trial.restart([0, 5])
    trial.nap(4)
    job.kill(job.nodes_in(1))
    trial.demand_recovery()
    trial.end()


@scenario
def any_two_nodes(trial: Trial) -> None:
    """The smallest job that promises to carry on. Each pair of its nodes dies in turn."""
    job = trial.launch(Shape(nodes=5, nodes_per_domain=1, ranks_per_node=2))
    trial.load(steps_a_second=600)
    pairs = [(one, other) for one in range(5) for other in range(one)]
    for pair in trial.dice.sample(pairs, len(pairs)):
        trial.nap(2.5)
        job.kill(job.ranks_on(pair))
        trial.demand_recovery()
        trial.restart(job.ranks_on(pair))
    trial.end()


@scenario
def each_domain(trial: Trial) -> None:
    """Three domains, the fewest that carry on. Each loses power, and comes back empty."""
    cables = Cables()
    job = trial.launch(Shape(nodes=12, nodes_per_domain=4, ranks_per_node=2, settings=FORWARDING))
    trial.stock(400, MIB // 8)
    trial.load()
    for domain in range(3):
        trial.nap(1 if domain == 0 else 4)
        nodes = job.nodes_in(domain)
        cables.cut(nodes, trial.others(nodes))
        job.kill(job.ranks_on(nodes))
        trial.demand_recovery()
        cables.mend()
        trial.restart(job.ranks_on(nodes))
    trial.end()


@scenario
def lopsided(trial: Trial) -> None:
    """Domains of 2+2+1 and 4+4+1 nodes, and the fewest copies that may be chosen."""
    for shape in (Shape(5, 2), Shape(9, 4), Shape(6, 2, settings={"COPIES": "3"})):
        job = trial.launch(shape)
        trial.load({**EVERYTHING, "block": 0}, steps_a_second=400)
        for victims in (job.nodes_in(0), trial.dice.sample(range(shape.nodes), 2), job.nodes_in(1)):
            trial.nap(2)
            job.kill(victims)
            trial.demand_recovery()
            trial.restart(victims)
        trial.end()


@scenario
def largest_domain(trial: Trial) -> None:
    """A domain with most of the job's ranks dies, rank 0 among them, and restarts at once."""
    job = trial.launch(Shape(13, nodes_per_domain=2, ranks_per_node=8, more_in_first_domain=7))
    trial.load({**EVERYTHING, "block": 0}, threads=1, steps_a_second=500)
    trial.nap(2)
    victims = job.ranks_on(job.nodes_in(0))
    job.kill(victims)
    job.start(victims)
    trial.demand_recovery(hurt=victims)
    trial.carry_on(victims)
    trial.nap(2)
    trial.end()


@scenario
def tiny_jobs(trial: Trial) -> None:
    """Too small to carry on without a rank, but all is there again once that has restarted."""
    for nodes in (2, 3, 4):
        job = trial.launch(Shape(nodes, nodes_per_domain=1))
        trial.load({**EVERYTHING, "block": 0}, steps_a_second=400)
        for victim in (0, nodes - 1):
            trial.nap(1.5)
            job.kill([victim])
            trial.restart([victim])
            trial.demand_recovery()
        trial.end()


@scenario
def last_node(trial: Trial) -> None:
    """Three nodes in two domains. Each pair dies, and `recover` leaves all data on the third."""
    for pair in ([0, 1], [0, 2], [1, 2]):
        job = trial.launch(Shape(nodes=3, nodes_per_domain=2, ranks_per_node=2))
        trial.load({**EVERYTHING, "block": 0}, steps_a_second=600)
        trial.nap(1, 2)
        job.kill(job.ranks_on(pair))
        trial.nap(0, 1)
        job.declare_dead(pair)
        trial.demand_recovery()
        trial.restart(job.ranks_on(pair))
        trial.nap(1)
        trial.end()


@scenario
def five_percent(trial: Trial) -> None:
    """6 of 120 nodes lose power at once. Later a whole domain is killed."""
    cables = Cables()
    job = trial.launch(Shape(nodes=120, nodes_per_domain=12, settings={"LINKS": "48"}))
    trial.stock(1200, MIB // 16)
    trial.load(threads=1, steps_a_second=800)
    trial.nap(2)
    nodes = trial.dice.sample(range(120), 6)
    cables.cut(nodes, trial.others(nodes))
    job.kill(nodes)
    trial.demand_recovery()
    cables.mend()
    trial.nap(5)
    job.kill([rank for rank in job.nodes_in(trial.dice.randrange(10)) if rank in job.alive])
    trial.demand_recovery()
    trial.end()


@scenario
def during_repair(trial: Trial) -> None:
    """While one node's data is being copied, others pause and a second dies and restarts."""
    job = trial.launch(Shape(nodes=10, nodes_per_domain=2))
    trial.stock(600, MIB // 2)
    trial.load()
    first, second, *rest = trial.dice.sample(range(10), 10)
    job.kill([first])
    for sleeper in rest[:3]:
        trial.nap(0.1, 0.8)
        job.pause([sleeper])
        trial.nap(0.5)
        job.kill([second])
        job.resume([sleeper])
        trial.demand_recovery()
        trial.restart([second])
    trial.restart([first])
    trial.nap(1)
    for victim in (first, second):
        job.kill([victim])
        job.start([victim])
        trial.nap(0.05, 0.3)
        job.kill([victim])
        trial.restart([victim])
    trial.demand_recovery()
    trial.end()


@scenario
def copies_overtaken(trial: Trial) -> None:
    """Restarted nodes lose their large packets, so that writes overtake what is copied to them."""
    cables = Cables()
    job = trial.launch(Shape(nodes=5, nodes_per_domain=1))
    trial.stock(LEDGER_KEYS, 1000)
    trial.load({"ledger": 1}, steps_a_second=150)
    for node in range(5):
        job.kill([node])
        cables.cut([node], trial.others([node]), LARGE_LOST)
        trial.restart([node])
        trial.nap(2)
        cables.mend()
        trial.nap(0.5)
    trial.demand_recovery()
    trial.end()


@scenario
def copies_interrupted(trial: Trial) -> None:
    """A node returns behind on writes and erases. As it is copied to, its sources pause and die."""
    cables = Cables()
    job = trial.launch(Shape(nodes=6, nodes_per_domain=1))
    trial.stock(LEDGER_KEYS, 1000)
    trial.load({"ledger": 1, "churn": 3}, steps_a_second=500)
    for _ in range(4):
        learner, victim, sleeper = trial.dice.sample(range(6), 3)
        job.pause([learner])
        trial.nap(1)
        cables.cut([learner], trial.others([learner]), LARGE_LOST)
        job.resume([learner])
        trial.nap(0.1, 0.8)
        job.pause([sleeper])
        job.kill([victim])
        trial.nap(0.2, 0.6)
        job.resume([sleeper])
        cables.mend()
        trial.demand_recovery()
        trial.restart([victim])
        trial.nap(1)
    trial.end()


@scenario
def neighbours(trial: Trial) -> None:
    """One or two ranks of a node die. The rest, running or paused, must not be taken for dead."""
    job = trial.launch(Shape(nodes=6, nodes_per_domain=2, ranks_per_node=4, settings=FORWARDING))
    trial.load(threads=2)
    for turn, node in enumerate(trial.dice.sample(range(6), 6)):
        ranks = trial.dice.sample(job.ranks_on([node]), 4)
        victims, rest = ranks[: 1 + turn % 2], ranks[1 + turn % 2 :]
        sleepers = rest[: (0, 1, 3)[turn // 2]]
        job.pause(sleepers)
        job.kill(victims)
        trial.nap(0.05, 0.6)
        job.resume(sleepers)
        trial.demand_recovery()
        trial.nap(1)
    dead = sorted(set(range(job.size)) - set(job.alive))
    trial.nap(1)
    trial.end()
    (listed,) = (call.ranks for call in job.calls() if call.op == "down_ranks")
    trial.demand(listed == dead, f"the dead are {dead}, but down_ranks says {listed}")


@scenario
def too_much(trial: Trial) -> None:
    """More than is promised: most nodes restart empty. Errors are fine, wrong answers are not."""
    job = trial.launch(Shape(nodes=24, nodes_per_domain=6))
    job.record.must_recover, job.record.may_lose = False, True
    trial.load()
    for count in (4, 8, 18):
        trial.nap(2)
        victims = trial.dice.sample(sorted(job.alive), min(count, len(job.alive) - 3))
        job.kill(victims)
        job.start(victims)
        trial.nap(2.5)
        trial.carry_on(job.drop_unanswered(victims))
    trial.nap(2)
    trial.end()
