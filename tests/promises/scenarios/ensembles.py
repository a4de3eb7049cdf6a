"""Arrays, checkpoints, barriers, ledgers and snapshots, while their users and holders fail."""

from __future__ import annotations

from collections.abc import Callable

from cables import Cables
from job import FORWARDING, Shape
from meaning import show
from trial import Trial, scenario

LIGHT: dict[str, float] = {"hot": 1, "cold": 1}


def _harass(trial: Trial, turns: int, resume: Callable[[list[int]], None]) -> None:
    """Pauses and kills one or two ranks at a time. Some pauses outlast a call's deadline."""
    job = trial.job
    for turn in range(turns):
        trial.nap(0.5, 1)
        ranks = trial.dice.sample(range(job.size), 2)
        ranks = [0, max(ranks)] if turn % 3 == 0 else ranks
        if turn % 2:
            job.kill(ranks)
            trial.nap(0, 0.5)
            trial.restart(ranks)
            resume(ranks)
            trial.nap(1)
        else:
            ranks = list(range(1, job.size)) if turn == 4 else ranks
            job.pause(ranks)
            trial.nap(2 if turn == 4 else 0.3, 2.5)
            job.resume(ranks)


def _demand_some(trial: Trial, op: str, status: str = "ok") -> None:
    calls = trial.job.calls()
    trial.demand(any((c.op, c.status) == (op, status) for c in calls), f"no {op} ended {status}")


@scenario
def ledger_under_fire(trial: Trial) -> None:
    """Ranks and guests work on one ledger, with leases that are too short, and fail meanwhile."""
    job = trial.launch(Shape(nodes=8, nodes_per_domain=2, settings=FORWARDING))
    trial.load(LIGHT, threads=1, steps_a_second=50)
    guests = [-1, -2, -3]
    trial.restart(guests)

    def work(ranks: list[int]) -> None:
        job.ask(ranks, "act", role="tasks", name="tasks", count=4000, lease=0.3)

    work(list(job.alive))
    _harass(trial, 8, work)
    job.kill(guests[:1])
    job.ask(job.alive, "rest", seconds=10)
    job.dismiss(guests[1:])
    _demand_some(trial, "result")
    trial.end()


@scenario
def barriers_under_fire(trial: Trial) -> None:
    """Ranks pass 400 barriers while some fail, often the lowest. Restarts begin at the first."""
    job = trial.launch(Shape(nodes=12, nodes_per_domain=3, ranks_per_node=2, settings=FORWARDING))
    trial.load(LIGHT, threads=1, steps_a_second=50)

    def work(ranks: list[int]) -> None:
        job.ask(ranks, "act", role="barriers", count=400)

    work(list(job.alive))
    _harass(trial, 4, work)
    job.ask(job.alive, "rest", seconds=10)
    _demand_some(trial, "barrier")
    trial.end()


@scenario
def barrier_timeouts(trial: Trial) -> None:
    """Some ranks come first, give up and go on with their work. They have still arrived."""
    job = trial.launch(Shape(nodes=6, nodes_per_domain=1))
    trial.load(LIGHT, threads=1, steps_a_second=50)
    for turn, early in enumerate(([0], [3], [0, 1], [0, 1, 2, 3, 4], [0, 2, 5], [0, 1])):
        once = {"role": "barrier_once", "name": f"early/{turn}", "wait": True}
        job.ask(early, "act", timeout=0.2, **once)
        # The last one can open only by the death of a rank that never comes.
        absent = [4] if turn == 5 else []
        job.tell(trial.others(early + absent), "act", timeout=20, **once)
        trial.nap(len(absent))
        job.kill(absent)
        job.await_answers(job.alive)
    for call in job.calls():
        if call.op == "barrier" and call.timeout > 1:
            trial.demand(call.status == "ok", f"all had arrived, but {show(call)}")
    trial.end()


@scenario
def arrays_under_fire(trial: Trial) -> None:
    """Arrays of up to 13 MiB are replaced by racing writers, who pause and die half way."""
    job = trial.launch(Shape(nodes=6, nodes_per_domain=2, settings={"RETRY_FOR": "30"}))
    trial.load(LIGHT, threads=1, steps_a_second=50)
    keys = ["array/0", "array/1"]

    def work(ranks: list[int]) -> None:
        job.ask(ranks, "act", role="arrays", keys=keys, written=keys, sizes=5, rest=0.1)

    work(list(job.alive))
    _harass(trial, 8, work)
    _demand_some(trial, "get_array")
    trial.end()


@scenario
def arrays_repeated(trial: Trial) -> None:
    """Each rank rewrites a small array of its own, repeating it after Unknown, as hops pause."""
    job = trial.launch(Shape(nodes=12, nodes_per_domain=3, ranks_per_node=2, settings=FORWARDING))
    trial.load(LIGHT, threads=1, steps_a_second=50)
    for rank in job.alive:
        own = [f"array/{rank}"]
        job.ask([rank], "act", role="arrays", keys=own, written=own, sizes=2, rest=0.01)
    for _ in range(6):
        sleepers = trial.dice.sample(range(job.size), trial.dice.randint(8, 16))
        job.pause(sleepers)
        trial.nap(1.7, 2.2)
        for rank in sleepers:
            job.resume([rank])
            trial.nap(0, 0.1)
        trial.nap(1)
    _demand_some(trial, "get_array")
    trial.end()


@scenario
def arrays_of_sleepers(trial: Trial) -> None:
    """Writers of large arrays are away until the job has freed their chunks, and then go on."""
    cables = Cables()
    cables.shape(8, 1000)
    job = trial.launch(Shape(nodes=8, nodes_per_domain=2))
    trial.load(LIGHT, threads=1, steps_a_second=50)
    keys = [f"array/{rank}" for rank in range(3)]
    for rank, key in enumerate(keys):
        job.ask([rank], "act", role="arrays", keys=keys, written=[key], sizes=5, rest=0.001)
    job.ask([3], "act", role="arrays", keys=keys, written=[], sizes=5, rest=0.2)
    for _ in range(3):
        trial.nap(2, 3)
        job.pause([0, 1])
        cables.cut([2], trial.others([2]))
        trial.nap(8, 12)
        cables.mend()
        job.resume([0, 1])
    trial.nap(3)
    _demand_some(trial, "get_array")
    cables.unshape()
    trial.end()


def _rerun(trial: Trial, gangs: list[list[int]]) -> None:
    """Each gang takes the model over from the last, whose members are paused, killed or left on."""
    job = trial.job
    for run, (gang, successors) in enumerate(zip(gangs, gangs[1:] + gangs[:1])):
        for part, rank in enumerate(gang):
            job.tell([rank], "act", role="model", run=run, part=part, parts=len(gang))
            trial.nap(0, 0.05)
        job.await_answers(gang)
        trial.nap(1, 1.5)
        victim, sleeper, *_ = trial.dice.sample(sorted(set(gang) - set(successors)), 2)
        job.pause([sleeper])
        job.kill([victim])
        trial.nap(0, 0.6)
        trial.restart([victim])
        job.resume([sleeper])
    _demand_some(trial, "put_part", "conflict")
    trial.demand(any(call.keys and all(call.keys) for call in job.calls()), "no step was read")


@scenario
def checkpoints_under_fire(trial: Trial) -> None:
    """A model of 4 parts restarts on other ranks, then on guests, while old writers carry on."""
    job = trial.launch(Shape(nodes=8, nodes_per_domain=2))
    trial.load(LIGHT, threads=1, steps_a_second=50)
    guests = list(range(-8, 0))
    trial.restart(guests)
    _rerun(trial, [[0, 1, 2, 3], [4, 5, 6, 7]] * 3 + [guests[:4], guests[4:]] * 2)
    job.ask(guests, "rest", seconds=10)
    job.dismiss(guests)
    trial.end()


@scenario
def snapshot_instants(trial: Trial) -> None:
    """Snapshots of fast writers, as nodes pause, are cut off and die. Each must be one instant."""
    cables = Cables()
    job = trial.launch(Shape(nodes=10, nodes_per_domain=2, settings=FORWARDING))
    trial.stock(1500, 20_000)
    # So many threads that a late range does not hold them all up.
    trial.load({"cold": 4, "warm": 2, "hot": 1, "ledger": 0.2}, threads=30, steps_a_second=1000)
    faults = ["kill", "pause", "cut", "stutter", "stutter", "stutter"] * 2
    paths = [str(trial.folder / f"snapshot{turn}") for turn in range(len(faults))]
    for fault, path in zip(faults, paths):
        asker, *nodes = trial.dice.sample(range(10), 3)
        job.tell([asker], "snapshot", path=path)
        trial.nap(0, 0 if fault == "stutter" else trial.dice.choice([0.004, 0.04]))
        if fault == "kill":
            job.kill(nodes)
            job.await_answers([asker])
            trial.restart(nodes)
        elif fault == "pause":
            job.pause(sleepers := trial.dice.choice([nodes, [asker, *nodes]]))
            trial.nap(0.15, 1.2)
            job.resume(sleepers)
        elif fault == "cut":
            cables.cut(nodes, trial.others(nodes))
            trial.nap(0.15, 1.2)
            cables.mend()
        else:
            # Each stop is too short for a suspension, but makes some ranges answer late.
            for _ in range(15):
                job.pause(nodes)
                trial.nap(0.02, 0.04)
                job.resume(nodes)
                trial.nap(0.0005)
        job.await_answers([asker])
        trial.nap(0.2 if fault == "stutter" else 1)
    job.ask(job.alive, "rest", seconds=10)
    for turn, path in enumerate(paths):
        job.tell([turn % 10], "contents", path=path)
    job.await_answers(job.alive)
    trial.end()
