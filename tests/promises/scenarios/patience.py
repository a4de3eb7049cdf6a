"""Jobs with `retry_for`, whose calls must wait out each fault and then happen once."""

from __future__ import annotations

from cables import RESET, SOME_RESET, Cables
from job import FORWARDING, Shape
from trial import Trial, scenario

PATIENT = {"RETRY_FOR": "40", **FORWARDING}
COUNTED: dict[str, float] = {"count": 6, "race": 2, "hot": 3, "middle": 2, "cold": 1, "block": 0.1}


def _every_fault(trial: Trial, cables: Cables, guests: list[int]) -> None:
    job = trial.job
    faults = ["pause", "freeze", "cut", "reject", "resets", "kill", "power", "guests"]
    for fault in trial.dice.sample(faults, len(faults)):
        trial.nap(1.5)
        nodes = trial.dice.sample(range(8), 6 if fault == "freeze" else 2)
        sleepers = {"pause": nodes, "freeze": nodes, "guests": [*guests, *nodes]}.get(fault, [])
        job.pause(sleepers)
        if fault in ("cut", "reject", "power"):
            cables.cut(nodes, trial.others(nodes), RESET if fault == "reject" else "drop")
        if fault == "resets":
            cables.cut(trial.others([]), trial.others([]), SOME_RESET)
        if fault in ("kill", "power"):
            job.kill(nodes)
        trial.nap(2.2, 3)
        cables.mend()
        for rank in sleepers:
            job.resume([rank])
            trial.nap(0, 0.1)
        trial.demand_recovery()
        trial.restart([node for node in nodes if node not in job.alive])


@scenario
def patient_calls(trial: Trial) -> None:
    """Ranks and guests count and race through every fault, and see no error."""
    cables = Cables()
    job = trial.launch(Shape(nodes=8, nodes_per_domain=2, settings=PATIENT))
    trial.load(COUNTED, steps_a_second=600)
    guests = [-1, -2, -3, -4]
    trial.restart(guests)
    _every_fault(trial, cables, guests)
    job.ask(guests, "rest", seconds=10)
    job.dismiss(guests)
    trial.end()


@scenario
def patient_on_thin_links(trial: Trial) -> None:
    """The same at 100 Mbit/s, where primaries give writes up and their callers start them over."""
    cables = Cables()
    cables.shape(8, 100)
    job = trial.launch(Shape(nodes=8, nodes_per_domain=2, settings=PATIENT))
    trial.stock(400, 50_000)
    trial.load({**COUNTED, "middle": 8, "block": 0}, threads=6, steps_a_second=600)
    guests = [-1, -2]
    trial.restart(guests)
    _every_fault(trial, cables, guests)
    job.ask(guests, "rest", seconds=10)
    job.dismiss(guests)
    cables.unshape()
    trial.end()


@scenario
def patience_runs_out(trial: Trial) -> None:
    """Stalls outlast a `retry_for` of 3 s. Calls must end then, and no sooner."""
    job = trial.launch(Shape(nodes=6, nodes_per_domain=2, settings={"RETRY_FOR": "3"}))
    trial.load({**COUNTED, "twins": 2}, threads=6, steps_a_second=100)
    guests = [-1, -2, -3]
    trial.restart(guests)
    for seconds in (2.8, 3.0, 3.2, 7):
        trial.nap(1.5)
        job.pause(sleepers := trial.dice.sample(range(6), 4))
        trial.nap(seconds)
        job.resume(sleepers)
    trial.demand_recovery(hurt=guests)
    job.ask(guests, "rest", seconds=10)
    job.dismiss(guests)
    trial.demand(any(call.status == "unknown" for call in job.calls()), "no time ran out")
    trial.end()
