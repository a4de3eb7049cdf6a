"""The faults. Each scenario is one job's life, and all checks are applied to each."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import replace

from cables import LARGE_LOST, RESET, SOME_LOST, SOME_RESET, Cables
from job import Shape
from record import LEDGER_KEYS, MIB, Call
from trial import EVERYTHING, Trial

ALL: dict[str, Callable[[Trial], None]] = {}
# So few links that even a small job forwards its calls.
FORWARDING = {"LINKS": "12"}


def scenario(function: Callable[[Trial], None]) -> Callable[[Trial], None]:
    ALL[function.__name__] = function
    return function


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
def short_pauses_leased(trial: Trial) -> None:
    """The same, with reads that trust the clocks."""
    _flicker(trial, {"READS": "leased"})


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
def close_while_suspended(trial: Trial) -> None:
    """A node refuses connections again and again. It is well once more when the job closes."""
    cables = Cables()
    trial.launch(Shape(nodes=12, nodes_per_domain=3))
    trial.load()
    node = [trial.dice.randrange(12)]
    for _ in range(4):
        trial.nap(1.5)
        cables.cut(node, trial.others(node), RESET)
        trial.nap(0.6)
        cables.mend()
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
def waits_and_guests(trial: Trial) -> None:
    """Long waits and guests live through the restart of every rank that they could rely on."""
    job = trial.launch(Shape(nodes=8, nodes_per_domain=2, settings=FORWARDING))
    trial.load()
    guests = [-1, -2]
    trial.restart(guests)
    keys = [f"go/{index}" for index in range(12)]
    job.ask([*guests, 7], "start_waiting", keys=keys)
    for rank in range(7):
        trial.nap(1)
        job.kill([rank])
        trial.demand_recovery()
        trial.restart([rank])
        job.ask([rank], "start_waiting", keys=keys[:3])
    job.ask([1], "write", keys=keys, size=100, seconds=5)
    job.ask(guests, "rest", seconds=5)
    job.ask(guests, "close")
    job.dismiss(guests)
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
def during_close(trial: Trial) -> None:
    """Most ranks are in close and must still serve. Then one dies and one pauses."""
    job = trial.launch(Shape(nodes=9, nodes_per_domain=3))
    trial.load()
    trial.nap(1)
    late, victim, sleeper, last_victim, *_ = early = trial.dice.sample(range(9), 9)
    early = early[1:]
    job.ask(early, "rest", seconds=5)
    job.tell(early, "close")
    trial.nap(0.5)
    job.kill([victim])
    job.pause([sleeper])
    trial.nap(1)
    job.resume([sleeper])
    trial.demand_recovery(hurt=early)
    trial.audit(readers=[late])
    job.tell([late], "close")
    trial.nap(0, 0.005)
    job.kill([last_victim])
    job.await_answers(job.alive)
    job.dismiss(job.alive)


@scenario
def late_for_close(trial: Trial) -> None:
    """One rank is paused and one cut off for so long that the job closes without them."""
    cables = Cables()
    job = trial.launch(Shape(nodes=8, nodes_per_domain=2))
    trial.load()
    trial.nap(1)
    trial.audit(list(job.alive))
    sleeper, loner = late = trial.dice.sample(range(8), 2)
    cables.cut([loner], trial.others([loner]))
    job.pause([sleeper])
    job.ask(trial.others(late), "close")
    job.dismiss(trial.others(late))
    cables.mend()
    job.resume([sleeper])
    for rank in late:
        job.alive[rank].facts.left_behind = True
    job.ask(late, "read", keys=["hot/0"], seconds=1)
    job.ask(late, "close")
    job.dismiss(late)


@scenario
def too_much(trial: Trial) -> None:
    """More than is promised: most nodes restart empty. Errors are fine, wrong answers are not."""
    job = trial.launch(Shape(nodes=24, nodes_per_domain=6))
    job.record.must_recover = False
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
def snapshot_and_restore(trial: Trial) -> None:
    """A snapshot is taken under load while a node dies, and starts a job of another size."""
    job = trial.launch(Shape(nodes=8, nodes_per_domain=2))
    trial.stock(300, MIB // 4)
    trial.load()
    trial.nap(2)
    path = str(trial.folder / "snapshot")
    job.tell([1], "snapshot", path=path)
    trial.nap(0, 0.05)
    job.kill([trial.dice.choice([0, 2, 5])])
    job.await_answers([1])
    trial.end()
    calls = job.calls()
    snapshot = next(call for call in calls if call.op == "snapshot")
    if snapshot.status != "ok":
        trial.breaches.append(f"the snapshot failed: {snapshot.message}")
        return

    second = trial.launch(Shape(nodes=6, nodes_per_domain=2, settings={"RESTORE": path}))
    second.kill([3])
    keys = sorted({call.key for call in calls if call.phase == "audit" and call.op == "get"})
    second.ask([0], "read", keys=keys, seconds=30)
    # What was restored must be what a read during the snapshot could have found.
    for read in (call for call in second.calls() if call.status in ("ok", "none")):
        job.record.calls.append(replace(read, begin=snapshot.begin, end=snapshot.end, op="loaded"))
        if read.seen is not None:
            second.record.calls.append(_as_written(read))
    trial.load()
    trial.nap(2)
    trial.end(also=keys)


def _as_written(read: Call) -> Call:
    if read.key.startswith("count/"):
        count = int(read.seen or 0)
        return Call("add", read.key, 0, 0, "ok", amount=count, number=count)
    return Call("put", read.key, 0, 0, "ok", sent=read.seen, version=read.version)
