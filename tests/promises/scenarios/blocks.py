"""Large values on links that take their time, so that faults find them half way."""

from __future__ import annotations

from cables import RESET, SOME_RESET, Cables
from job import FORWARDING, Shape
from meaning import settled, show
from record import MIB
from trial import Trial, scenario

NODES = 8


def _launch(trial: Trial, megabits: int, mix: dict[str, float], steps_a_second: float) -> Cables:
    cables = Cables()
    cables.shape(NODES + 1, megabits)
    trial.launch(Shape(nodes=NODES, nodes_per_domain=2, settings=FORWARDING))
    trial.load(mix, threads=2, steps_a_second=steps_a_second)
    trial.nap(2)
    return cables


def _every_fault(trial: Trial, cables: Cables) -> None:
    job = trial.job
    sleeper, loner, victim, mover = trial.dice.sample(range(NODES), 4)
    for seconds in (0.15, 2.5):
        job.pause([sleeper])
        trial.nap(seconds)
        job.resume([sleeper])
        trial.nap(1, 2)
    cables.cut(trial.others([]), trial.others([]), SOME_RESET)
    trial.nap(2)
    cables.mend()
    for fate, seconds in ((RESET, 0.1), ("drop", 2)):
        trial.nap(1, 2)
        cables.cut([loner], trial.others([loner]), fate)
        trial.nap(seconds)
        cables.mend()
    trial.demand_recovery()
    for rank, spare in ((victim, None), (mover, NODES)):
        trial.nap(1, 2)
        job.kill([rank])
        trial.demand_recovery()
        trial.restart([rank], spare)
    trial.nap(2)


def _ends(trial: Trial, least_bytes: int) -> set[str]:
    """How the writes of at least this size have ended."""
    writes = (call for call in settled(trial.job.calls()) if call.sent)
    return {call.status for call in writes if int(str(call.sent).split(":")[1]) >= least_bytes}


@scenario
def shaped_blocks(trial: Trial) -> None:
    """Values of 64 KiB to 64 MiB at 2 Gbit/s, through pauses, resets, a cut, kills and a spare."""
    cables = _launch(trial, 2000, {"any_block": 2, "once": 2, "hot": 4}, steps_a_second=60)
    _every_fault(trial, cables)
    trial.demand("ok" in _ends(trial, 32 * MIB + 1), "no value above 32 MiB was written")
    trial.end()


@scenario
def refused_blocks(trial: Trial) -> None:
    """The same faults at 100 Mbit/s, which carries too few. What was refused must never appear."""
    cables = _launch(trial, 100, {"once": 4, "hot": 2, "cold": 1}, steps_a_second=100)
    _every_fault(trial, cables)
    trial.demand({"ok", "unavailable"} <= _ends(trial, MIB), "blocks did not end in both ways")
    cables.unshape()
    trial.end()


@scenario
def leaving_blocks(trial: Trial) -> None:
    """Under large values at 1 Gbit/s, a domain leaves while a node pauses. Then two nodes die."""
    _launch(trial, 1000, {"block": 4, "once": 2, "cold": 4}, steps_a_second=100)
    job = trial.job
    leavers = job.nodes_in(trial.dice.randrange(4))
    sleeper, *victims = trial.dice.sample(trial.others(leavers), 3)
    job.ask(leavers, "rest", seconds=5)
    job.tell(leavers, "leave")
    job.pause([sleeper])
    trial.nap(1)
    job.resume([sleeper])
    job.await_answers(leavers)
    job.dismiss(leavers)
    trial.restart(leavers)
    trial.nap(3)
    job.kill(victims)
    trial.demand_recovery()
    trial.end()


@scenario
def blocks_after_a_pause(trial: Trial) -> None:
    """Ranks pause with values of 40 kB under way. Afterwards each must get to write 8 MiB."""
    job = trial.launch(Shape(nodes=NODES, nodes_per_domain=2))
    writer = trial.dice.randrange(NODES)
    job.pause(trial.others([writer]))
    job.tell([writer], "burst", keys=["caught"], size=40_000)
    trial.nap(2)
    job.resume(trial.others([writer]))
    job.await_answers([writer])
    trial.demand_recovery()
    trial.demand_blocks(8 * MIB)
    trial.end()


@scenario
def blocks_after_faults(trial: Trial) -> None:
    """Every fault at 2 Gbit/s, under mixed sizes. Afterwards each rank must get to write 8 MiB."""
    cables = _launch(trial, 2000, {"block": 4, "hot": 4}, steps_a_second=200)
    _every_fault(trial, cables)
    trial.demand_blocks(8 * MIB)
    trial.end()


@scenario
def awaited_block(trial: Trial) -> None:
    """All ranks wait 60 s for one value of 16 MiB, which a link takes 0.7 s to carry."""
    cables = Cables()
    job = trial.launch(Shape(nodes=NODES, nodes_per_domain=2))
    job.ask([0], "write", keys=["awaited"], size=16 * MIB, seconds=10)
    cables.shape(NODES, 200)
    job.ask(job.alive, "start_waiting", keys=["awaited"])
    job.ask(job.alive, "rest", seconds=0)
    for call in job.calls():
        trial.demand(call.op != "wait" or call.status == "ok", f"{show(call)} had 60 s")
    cables.unshape()
    trial.end()


@scenario
def wanted_block(trial: Trial) -> None:
    """The same with gets, which all ranks repeat for up to 30 s."""
    cables = Cables()
    job = trial.launch(Shape(nodes=NODES, nodes_per_domain=2))
    job.ask([0], "write", keys=["wanted"], size=16 * MIB, seconds=10)
    cables.shape(NODES, 200)
    job.ask(job.alive, "read", keys=["wanted"], seconds=30)
    served = {call.process for call in job.calls() if call.op == "get" and call.status == "ok"}
    trial.demand(len(served) == NODES, f"only {len(served)} of {NODES} ranks read it in 30 s")
    cables.unshape()
    trial.end()
