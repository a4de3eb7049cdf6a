"""Keepers of fragments leave or are drained, and jobs with coded blocks are saved and restored."""

from __future__ import annotations

import time
from pathlib import Path

from cables import RESET, Cables
from job import Job, Shape, Stuck
from meaning import show
from record import Call
from trial import Trial, scenario

from .coded import (
    SHAPES,
    crash,
    end_without_leaks,
    promised_loss,
    start_burst,
    stocked_job,
    with_settings,
)
from .exits import fail_in_trouble


def _send_away(trial: Trial, nodes: list[int], way: str) -> None:
    """Returns once their processes have ended. Another rank pauses meanwhile."""
    job = trial.job
    ranks = job.ranks_on(nodes)
    trial.reached[f"ranks gone by {way}"] += len(ranks)
    job.ask(ranks, "rest", seconds=10)
    start_burst(job, sorted(set(job.alive) - set(ranks)))
    if way == "drain":
        job.command("drain", "--timeout", "50", *(f"node{node}" for node in nodes))
        crash(job, nodes)
        return
    job.order_exit(ranks, code=3) if way == "error" else job.tell(ranks, "leave")
    job.pause(sleeper := trial.dice.sample(sorted(set(job.alive) - set(ranks)), 1))
    trial.nap(0, 1)
    job.resume(sleeper)
    job.dismiss(ranks, seconds=60)


@scenario
def coded_leavers(trial: Trial) -> None:
    """Half the nodes leave or are drained at once. When they are gone, two more crash."""
    cables = Cables()
    job = stocked_job(trial, Shape(16, 4), steps_a_second=50)
    cables.shape(16, trial.dice.choice([40, 200]))
    for way in trial.dice.sample(["leave", "drain", "error"], 3):
        nodes = [node for each in range(4) for node in trial.dice.sample(job.nodes_in(each), 2)]
        _send_away(trial, nodes, way)
        # An exit with an error may count as a crash, so no other may follow it.
        dead = [] if way == "error" else crash(job, promised_loss(trial))
        trial.demand_recovery()
        trial.restart(nodes + dead)
        job.await_safety()
    cables.unshape()
    end_without_leaks(trial)


@scenario
def coded_dwindling(trial: Trial) -> None:
    """Nodes leave until three are left, which is too few for a code. Two of those crash."""
    job = stocked_job(trial, trial.dice.choice(SHAPES[1:4]), steps_a_second=40)
    last = [trial.dice.choice(job.nodes_in(domain)) for domain in trial.dice.sample(range(4), 3)]
    leavers = trial.dice.sample(trial.others(last), job.shape.nodes - 3)
    while leavers:
        count = trial.dice.randint(1, 5)
        _send_away(trial, leavers[:count], "leave")
        del leavers[:count]
    crash(job, last[:2])
    job.command("recover", "--accept-old-values", "--dead", *(f"node{node}" for node in last[:2]))
    trial.demand_recovery()
    end_without_leaks(trial)


def _exit_in_trouble(trial: Trial, troubles: list[str]) -> None:
    cables = Cables()
    job = stocked_job(trial, Shape(16, 4), steps_a_second=20)
    leavers = trial.dice.sample(range(16), 10)
    stayers, trouble = trial.others(leavers), trial.dice.choice(troubles)
    job.ask(leavers, "rest", seconds=5)
    cables.shape(16, 10 if trouble in ("slow", "slow for good") else 100)
    fail_in_trouble(trial, cables, leavers, stayers, trouble)
    if trouble == "slow":
        for node in range(16):
            cables.narrow(node, 100)
    began = time.monotonic()
    job.dismiss(leavers, seconds=60)
    trial.note_longest("rest of the hand-over", began)
    cables.unshape()
    trial.demand_recovery()
    end_without_leaks(trial)


@scenario
def coded_errors_in_trouble(trial: Trial) -> None:
    """10 of 16 ranks exit with an error, while the others are paused, cut off or slow."""
    _exit_in_trouble(trial, ["pause", "drop", RESET, "slow"])


@scenario
def slow_hand_over(trial: Trial) -> None:
    """10 of 16 ranks exit with an error, on links that stay at 10 Mbit/s."""
    _exit_in_trouble(trial, ["slow for good"])


@scenario
def coded_crash_in_a_leave(trial: Trial) -> None:
    """Six nodes begin to leave. Meanwhile two nodes or a domain crash, leavers or not."""
    cables = Cables()
    job = stocked_job(trial, Shape(20, 4), steps_a_second=50)
    cables.shape(20, 100)
    for _ in range(2):
        leavers, victims = trial.dice.sample(range(20), 6), promised_loss(trial)
        job.ask(leavers, "rest", seconds=10)
        job.tell(leavers, "leave")
        trial.nap(0, 2)
        crash(job, victims)
        job.await_answers(left := sorted(set(leavers) - set(victims)))
        job.dismiss(left)
        trial.demand_recovery()
        trial.restart(left + victims)
        job.await_safety()
    cables.unshape()
    end_without_leaks(trial)


def restore(trial: Trial, saver: Job, path: str, shape: Shape) -> None:
    """A promised loss comes as soon as `open` returns. The job must still have the whole file."""
    job = trial.launch(with_settings(shape, RESTORE=path))
    crash(job, promised_loss(trial))
    job.ask(list(job.alive)[:1], "contents", path=path)
    (contents,) = job.calls()
    saver.record.calls.append(contents)
    for key, (value, version) in contents.items.items():
        job.record.calls.append(Call("put", key, 0, 0, "ok", sent=value, version=version))
    trial.reached["keys restored"] += len(contents.items)
    trial.end(also=contents.items)


@scenario
def coded_snapshots(trial: Trial) -> None:
    """Snapshots in bursts, while keepers crash, pause and leave. The last starts another job."""
    cables = Cables()
    job = stocked_job(trial, trial.dice.choice(SHAPES[:4]))
    cables.shape(job.shape.nodes, 200)
    paths = []
    for fault in trial.dice.sample(["crash", "pause", "leave", "none"], 4):
        nodes = promised_loss(trial)
        ranks, asker = job.ranks_on(nodes), job.ranks_on(trial.others(nodes))[:1]
        paths.append(str(trial.folder / fault))
        job.tell(asker, "snapshot", path=paths[-1])
        start_burst(job)
        trial.nap(0, 0.5)
        if fault == "crash":
            crash(job, nodes)
        elif fault == "leave":
            _send_away(trial, nodes, "leave")
        elif fault == "pause":
            job.pause(ranks)
            trial.nap(0.2, 2)
            job.resume(ranks)
        job.await_answers(asker)
        trial.restart([rank for rank in ranks if rank not in job.alive])
        job.ask(asker, "contents", path=paths[-1])
        job.await_safety()
    for call in job.calls():
        trial.demand(call.op != "snapshot" or call.status == "ok", f"not saved: {show(call)}")
    cables.unshape()
    end_without_leaks(trial)
    restore(trial, job, paths[-1], trial.dice.choice(SHAPES[:5]))


def _close_in_trouble(trial: Trial, megabits: list[int], speeds_up: bool) -> None:
    cables = Cables()
    shape, saves = trial.dice.choice(SHAPES[:5]), trial.folder / "saves"
    job = stocked_job(trial, with_settings(shape, SNAPSHOT_DIR=str(saves)))
    start_burst(job)
    trial.nap(2)
    trial.audit(list(job.alive))
    cables.shape(shape.nodes, trial.dice.choice(megabits))
    began = time.monotonic()
    way = trial.dice.choice(["close", "leave", "error"])
    trial.reached[f"half the ranks {way}"] += 1
    half = trial.dice.sample(list(job.alive), job.size // 2)
    job.order_exit(half, code=3) if way == "error" else job.tell(half, way)
    trial.nap(0, trial.dice.choice([0.02, 1]))
    job.tell(set(job.alive) - set(half), "close")
    trial.nap(0, trial.dice.choice([0.02, 1]))
    crash(job, [] if way == "error" else promised_loss(trial))
    if speeds_up:
        trial.nap(8)  # Longer than a failed rank waits before it may go.
        for node in range(shape.nodes):
            cables.narrow(node, 100)
    job.await_answers(set(job.alive) - set(half))
    job.dismiss(job.alive)
    trial.note_longest("close", began)
    cables.unshape()
    if not (whole := [each for each in Path(saves).glob("snapshot-*") if not each.suffix]):
        ends = sorted({f"close() {call.status}" for call in job.calls() if call.op == "close"})
        raise Stuck(f"no snapshot is whole after {ends}")
    path = str(max(whole))
    job.record.calls.append(Call("snapshot", path, began, time.monotonic(), "ok"))
    restore(trial, job, path, shape)


@scenario
def coded_last_snapshot(trial: Trial) -> None:
    """Ranks leave, fail or crash as the job closes. Its last snapshot has every write."""
    _close_in_trouble(trial, [8, 100], speeds_up=True)


@scenario
def slow_last_snapshot(trial: Trial) -> None:
    """Ranks leave, fail or crash as the job closes, on links that stay at 8 Mbit/s."""
    _close_in_trouble(trial, [8], speeds_up=False)
