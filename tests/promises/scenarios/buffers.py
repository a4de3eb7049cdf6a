"""Programs that overwrite their buffers, fork and take signals while large values are under way."""

from __future__ import annotations

from cables import RESET, SOME_RESET, Cables
from job import Shape
from trial import Trial, scenario


def _careless(trial: Trial, settings: dict[str, str], locked: bool) -> None:
    cables = Cables()
    job = trial.launch(Shape(nodes=6, nodes_per_domain=1, settings=settings))
    trial.load({"hot": 1}, threads=1, steps_a_second=50)
    guest = -1
    trial.restart([guest])
    job.tell(job.alive, "be_careless", rest=0.1, seconds=24, locked=locked)
    for fault in ("pause", "resets", "reject", "pause", "cut", "freeze"):
        trial.nap(1, 1.5)
        nodes = trial.dice.sample(range(6), 4 if fault == "freeze" else 2)
        # What was sent to a paused rank stays in its sockets for longer than the sender waits.
        job.pause(sleepers := nodes if fault in ("pause", "freeze") else [])
        if fault == "resets":
            cables.cut(trial.others([]), trial.others([]), SOME_RESET)
        elif not sleepers:
            cables.cut(nodes, trial.others(nodes), RESET if fault == "reject" else "drop")
        trial.nap(1.2, 2.5)
        cables.mend()
        job.resume(sleepers)
    job.kill(trial.dice.sample(range(6), 2))
    job.await_answers(job.alive)
    trial.demand_recovery(hurt=[guest])
    job.ask([guest], "rest", seconds=10)
    job.dismiss([guest])
    trial.demand(any(c.status == "interrupted" for c in job.calls()), "no call was interrupted")
    trial.end()


@scenario
def reused_buffers(trial: Trial) -> None:
    """Buffers are overwritten as each call ends, by an answer, a timeout or Ctrl-C; ranks fork."""
    _careless(trial, {}, locked=False)


@scenario
def locked_buffers(trial: Trial) -> None:
    """The same with `retry_for`, in processes whose memory is locked."""
    _careless(trial, {"RETRY_FOR": "30"}, locked=True)
