"""Closing a job, and starting another from its snapshot."""

from __future__ import annotations

from dataclasses import replace

from cables import RESET, Cables
from job import Job, Shape, Stuck
from record import MIB, Call
from trial import Trial, scenario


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
def rejected_during_close(trial: Trial) -> None:
    """All ranks but one are in close. A firewall rejects some of them, the worker, then all."""
    cables = Cables()
    job = trial.launch(Shape(nodes=9, nodes_per_domain=3))
    trial.load()
    trial.nap(1)
    worker, *early = trial.dice.sample(range(9), 9)
    job.ask(early, "rest", seconds=5)
    job.tell(early, "close")
    for side in (early[:4], [worker], None):
        trial.nap(1)
        everyone = list(range(9))
        cables.cut(side or everyone, trial.others(side) if side else everyone, RESET)
        trial.nap(5)
        cables.mend()
    trial.demand_recovery(hurt=early)
    trial.audit(readers=[worker])
    job.tell([worker], "close")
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
    newest = max(call.version for call in calls if call.end < snapshot.begin)
    if any(c.sent and c.status == "ok" and c.version <= newest for c in second.calls()):
        trial.breaches.append("the restored job gave out a version that is not above the old job's")


@scenario
def restore_under_fire(trial: Trial) -> None:
    """Nodes fail during a restore and as it ends. Every rank at once claims keys that exist."""
    first = trial.launch(Shape(nodes=5, nodes_per_domain=1))
    trial.stock(3000, 8000)
    path = str(trial.folder / "snapshot")
    first.command("snapshot", path)
    trial.end()
    saved = _contents(first)
    keys = [call.key for call in saved]
    for moment in ("loading", "loaded", "loading", "loaded"):
        job = trial.start(Shape(nodes=8, nodes_per_domain=2, settings={"RESTORE": path}))
        job.record.calls += saved
        for rank in range(8):
            job.tell([rank], "claim", keys=keys[rank::8])
        job.await_launch()
        if moment == "loaded":
            job.await_first_answer()
        else:
            trial.nap(0, 0.05)
        victim, sleeper = trial.dice.sample(range(8), 2)
        job.pause([sleeper])
        job.kill([victim])
        trial.nap(0.6)
        job.resume([sleeper])
        job.start([victim])
        job.await_answers(job.alive)
        job.ask(job.alive, "claim", keys=keys[::8])
        trial.demand_recovery()
        trial.end(also=keys)


@scenario
def asker_dies(trial: Trial) -> None:
    """Ranks die ever later in a snapshot that they asked for. One that appears must be whole."""
    first = trial.launch(Shape(nodes=8, nodes_per_domain=2))
    trial.stock(2000, 30_000)
    paths = [trial.folder / f"snapshot{turn}" for turn in range(12)]
    for turn, path in enumerate(paths):
        asker = trial.dice.randrange(8)
        first.tell([asker], "snapshot", path=str(path))
        trial.nap(0.005 * 1.8**turn)
        first.kill([asker])
        first.start([asker])
        first.await_answers([asker])
        trial.demand_recovery()
        if path.exists():
            break
    else:
        raise Stuck("no snapshot appeared")
    trial.end()
    saved = [call for call in _contents(first) if call.key.startswith("stock/")]
    second = trial.launch(Shape(nodes=5, nodes_per_domain=1, settings={"RESTORE": str(path)}))
    second.record.calls += saved
    second.ask([0], "read", keys=[call.key for call in saved], seconds=10)
    second.ask([0], "erase_prefix", prefix="probe/")
    trial.end(also=[call.key for call in saved])


def _contents(job: Job) -> list[Call]:
    """What the job's audit found, as the writes with which a restored job begins."""
    reads = (call for call in job.calls() if call.phase == "audit" and call.op == "get")
    return [_as_written(read) for read in reads if read.seen]


def _as_written(read: Call) -> Call:
    if read.key.startswith("count/"):
        count = int(read.seen or 0)
        return Call("add", read.key, 0, 0, "ok", amount=count, number=count)
    return Call("put", read.key, 0, 0, "ok", sent=read.seen, version=read.version)
