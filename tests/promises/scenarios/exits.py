"""Ranks that end by themselves, more of them than may crash, at the worst moments."""

from __future__ import annotations

from cables import RESET, Cables
from job import Shape
from trial import EVERYTHING, Trial, scenario

SMALL_CALLS: dict[str, float] = {**EVERYTHING, "block": 0}


def fail_in_trouble(
    trial: Trial, cables: Cables, leavers: list[int], stayers: list[int], trouble: str
) -> None:
    """The leavers exit with an error, while `trouble` may pause the stayers or cut them off."""
    job = trial.job
    if trouble == "pause":
        job.pause(stayers)
    elif trouble in ("drop", RESET):
        cables.cut(stayers, leavers, trouble)
    trial.nap(0, 0.6)
    job.order_exit(leavers, code=3)
    trial.nap(8)
    cables.mend()
    job.resume(stayers if trouble == "pause" else [])


def _exit_in_trouble(trial: Trial, trouble: str) -> None:
    cables = Cables()
    job = trial.launch(Shape(nodes=12, nodes_per_domain=3, settings={"COPIES": "3"}))
    trial.stock(1200, 20_000)
    trial.load(SMALL_CALLS, threads=1, steps_a_second=300)
    stayers = [trial.dice.choice(job.nodes_in(domain)) for domain in range(4)]
    leavers = trial.others(stayers)
    trial.nap(1)
    job.ask(leavers, "rest", seconds=5)
    fail_in_trouble(trial, cables, leavers, stayers, trouble)
    job.dismiss(leavers)
    trial.demand_recovery()
    trial.end()


@scenario
def errors_while_paused(trial: Trial) -> None:
    """8 of 12 ranks exit with an error, while the 4 that could take their copies are paused."""
    _exit_in_trouble(trial, "pause")


@scenario
def errors_while_rejected(trial: Trial) -> None:
    """The same, with the 4 behind a firewall, so that each side finds the other's ports closed."""
    _exit_in_trouble(trial, RESET)


@scenario
def freeze_in_close(trial: Trial) -> None:
    """All but a worker give up on close and exit. The job stops for 35 s, and it wakes last."""
    job = trial.launch(Shape(nodes=8, nodes_per_domain=2))
    trial.stock(800, 20_000)
    trial.load(SMALL_CALLS, threads=1, steps_a_second=300)
    worker, *early = trial.dice.sample(range(8), 8)
    job.ask(early, "rest", seconds=5)
    job.pause([worker])
    job.ask(early[:3], "give_up_closing")
    job.tell(early[3:], "close", seconds=90)
    job.order_exit(early[:3], code=0)
    trial.nap(0, 0.5)
    job.pause(early[3:])
    trial.nap(35)
    job.resume(early[3:])
    trial.nap(3)
    job.resume([worker])
    trial.demand_recovery(hurt=early)
    trial.audit(readers=[worker])
    job.tell([worker], "close")
    job.await_answers([worker, *early[3:]])
    job.dismiss(job.alive)
