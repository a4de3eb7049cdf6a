"""Values that no single call can move, so that their transfers outlast calls and meet faults."""

from __future__ import annotations

from cables import RESET, SOME_RESET, Cables
from job import Shape
from meaning import settled
from record import SLOW_BYTES, SLOW_KEYS
from trial import Trial, scenario

MEGABITS = 40
# No put can be this quick, unless an earlier call has sent some of its bytes.
WIRE_SECONDS = 8 * SLOW_BYTES / (MEGABITS * 1e6)


def _count(trial: Trial) -> None:
    refused = set()
    for call in sorted(settled(trial.job.calls()), key=lambda call: call.begin):
        size = int((call.sent or call.seen or ":0").partition(":")[2].partition(":")[0] or 0)
        attempt = call.process, call.key, call.sent
        if call.status == "unavailable" and call.key.startswith(("slow/", "upload/")):
            refused.add(attempt)
            trial.reached["uploads that outlasted a call"] += size >= SLOW_BYTES
        elif call.status == "ok" and size >= SLOW_BYTES and attempt in refused:
            refused.remove(attempt)
            if call.end - call.begin < WIRE_SECONDS:
                trial.reached["puts continued" if call.sent else "gets repeated"] += 1
    trial.demand(trial.reached["puts continued"], "no repeat went on with an upload")


def _play(trial: Trial, shape: Shape, writers: list[int], readers: list[int]) -> None:
    cables = Cables()
    job = trial.launch(shape)
    trial.load({"hot": 3, "cold": 1, "race": 2, "overtake": 0.05}, threads=1, steps_a_second=150)
    trial.restart([rank for rank in writers + readers if rank < 0])
    job.ask([0], "write", keys=SLOW_KEYS, size=SLOW_BYTES, seconds=20)
    cables.shape(shape.nodes, MEGABITS)

    def upload(ranks: list[int]) -> None:
        for group, mix in (writers, {"slow_write": 1}), (readers, {"slow_read": 1}):
            job.ask(set(group) & set(ranks), "load", mix=mix, threads=1, rest=0.3)

    upload(list(job.alive))
    faults = ["freeze", "pause", "resets", "reject", "cut", "kill", "writer"]
    for fault in trial.dice.sample(faults, len(faults)):
        trial.nap(3, 4)
        primary = job.locate(trial.dice.choice(SLOW_KEYS))["holders"][0]["rank"]
        victim = trial.dice.choice([primary, primary, trial.dice.randrange(job.size)])
        nodes = [(writers[0] if fault == "writer" else victim) // shape.ranks_per_node]
        ranks = job.ranks_on(nodes)
        if fault in ("freeze", "pause"):
            job.pause(ranks)
            trial.nap(*((0.05, 0.4) if fault == "freeze" else (1.5, 3)))
            job.resume(ranks)
        elif fault in ("kill", "writer"):
            job.kill(ranks)
            trial.demand_recovery(hurt=writers + readers)
            trial.restart(ranks)
            upload(ranks)
        else:
            nodes = trial.others([]) if fault == "resets" else nodes
            fate = {"resets": SOME_RESET, "reject": RESET, "cut": "drop"}[fault]
            cables.cut(nodes, trial.others([]), fate)
            trial.nap(0.1, 2)
            cables.mend()
    trial.nap(6)
    _count(trial)
    cables.unshape()
    guests = [rank for rank in job.alive if rank < 0]
    job.ask(guests, "rest", seconds=30)
    job.dismiss(guests)
    trial.end()


@scenario
def uploads_coded(trial: Trial) -> None:
    """Ranks and a guest repeat, alter and abandon puts of 12 MiB at 40 Mbit/s, through faults."""
    _play(trial, Shape(10, 2), writers=[1, 6, -1], readers=[3])


@scenario
def uploads_whole(trial: Trial) -> None:
    """The same with whole copies, from thin ranks and a storer."""
    thin = {"STORERS": "2", "RANKS_PER_NODE": "3", "COPIES": "3"}
    _play(trial, Shape(7, 1, ranks_per_node=3, settings=thin), writers=[2, 9], readers=[14])
