"""Jobs that need `holdfast recover`, and what `holdfast status` says of them."""

from __future__ import annotations

import json
import time

from cables import Cables
from job import Job, Shape
from record import Call
from trial import EVERYTHING, Trial, scenario


@scenario
def late_words(trial: Trial) -> None:
    """Half a job is cut off and dies. What it had sent arrives only after `recover`."""
    cables = Cables()
    for shape in (Shape(4, 2, ranks_per_node=2), Shape(6, 3), Shape(3, 1, ranks_per_node=2)):
        job = trial.launch(shape)
        trial.load({**EVERYTHING, "block": 0}, steps_a_second=1500)
        nodes = job.nodes_in(trial.dice.randrange(2)) if shape.nodes > 3 else [0, 1]
        job.command("recover", "--dead", f"node{nodes[0]}", exit_codes=(1,))  # It still answers.
        trial.nap(1)
        # The kernel goes on resending what a killed process wrote to its sockets.
        cables.cut(nodes, trial.others(nodes))
        trial.nap(0.05, 0.6)
        job.kill(job.ranks_on(nodes))
        job.declare_dead(nodes)
        cables.mend()
        trial.demand_recovery()
        trial.nap(2)
        trial.restart(job.ranks_on(nodes))
        trial.nap(1)
        trial.end()


def _verdict(job: Job) -> str:
    report = job.command("status", "--json", "--interval", "0.2", exit_codes=(0, 2))
    return str(json.loads(report)["verdict"])


@scenario
def reset_lost(trial: Trial) -> None:
    """Every holder of a key dies. It is unavailable until it is reset, and no other key is lost."""
    job = trial.launch(Shape(nodes=16, nodes_per_domain=4, settings={"COPIES": "3"}))
    for _ in range(3):
        trial.stock(800, 100)
    keys = sorted({call.key for call in job.calls()})
    trial.demand(_verdict(job) == "safe", "status does not call a whole job safe")
    key = trial.dice.choice(keys)
    holders = [each["rank"] for each in json.loads(job.command("locate", key, "--json"))["holders"]]
    job.pause(holders)
    job.kill(holders)
    reader = trial.dice.choice(list(job.alive))
    job.ask([reader], "read", keys=keys, seconds=4)
    trial.demand(_verdict(job) == "lost", "status does not say that keys are lost")
    lost = set(keys) - {call.key for call in job.calls() if call.op == "get" and call.seen}
    trial.demand(key in lost, f"{key} was read after the death of its holders {holders}")
    began = time.monotonic()
    job.command("recover", "--reset-lost")
    job.record.calls += [Call("erase", key, began, time.monotonic(), "ok") for key in lost]
    job.ask([reader], "read", keys=keys, seconds=10)
    # The versions of the new values must still be above those of the lost ones.
    job.ask([reader], "claim", keys=keys)
    trial.demand_recovery()
    trial.demand(_verdict(job) in ("safe", "degraded"), "status says that keys are unusable")
    trial.end()
