"""Holders that are late for moments, so that their ranges go on without them, and what follows."""

from __future__ import annotations

import re
import time
from collections import Counter

from cables import Cables
from job import Shape
from meaning import show
from trial import EVERYTHING, Trial, scenario

# Each has notaries. The first two code their blocks.
SHAPES = [
    Shape(12, 3),
    Shape(9, 1, ranks_per_node=2),
    Shape(12, 2, settings={"COPIES": "5"}),
    Shape(10, 2, ranks_per_node=2, settings={"COPIES": "5", "LINKS": "12"}),
]
# A call that cannot go round a late holder gets it suspended, so there are few of those.
MIX = {**EVERYTHING, "scan": 0.02, "block": 0.1, "light": 20, "sign": 10, "glance": 3}
SMALL: dict[str, float] = {"light": 20, "count": 10, "sign": 5}
GUESTS = [-1, -2]
KEY = "count/0"
COUNTS = re.compile(r"^holdfast_((?:benches|takeovers|walks)_total\{.*\}) (\d+)$", re.M)


class Late:
    """A loaded job with guests, whose benches and takeovers are counted."""

    def __init__(self, trial: Trial, shape: Shape | None = None, mix: dict[str, float] = MIX):
        self.trial, self.cables = trial, Cables()
        self.job = trial.launch(shape or trial.dice.choice(SHAPES))
        self.nodes = range(self.job.shape.nodes)
        self._counts: Counter[str] = Counter()
        trial.load(mix, threads=3, steps_a_second=900)
        trial.restart(GUESTS)
        trial.nap(1)

    def count(self) -> Counter[str]:
        """What the ranks that answer have counted since the last call."""
        text = self.job.command("status", "--prometheus", "--interval", "0.1", exit_codes=(0, 2))
        news: Counter[str] = Counter()
        for series, number in COUNTS.findall(text):
            # A node's sum begins anew with each set of its ranks that answer.
            node = re.sub(r",processes=.*", "", series)
            news[series.split("_")[0]] += max(0, int(number) - self._counts[node])
            self._counts[node] = int(number)
        self.trial.reached.update(news)
        return news

    def place_of_key(self) -> tuple[list[int], list[int]]:
        """The nodes of its holders, the primary's first, and of its notaries."""
        deadline, each = time.monotonic() + 40, self.job.shape.ranks_per_node
        self.job.await_safety()
        while not (place := self.job.locate(KEY))["notaries"] and time.monotonic() < deadline:
            time.sleep(0.2)
        holders = [holder["rank"] // each for holder in place["holders"]]
        return holders, [rank // each for rank in place["notaries"]]

    def freeze(self, nodes: list[int], least: float, most: float) -> None:
        self.job.pause(ranks := self.job.ranks_on(nodes))
        self.trial.nap(least, most)
        self.job.resume(ranks)

    def bench(self, nodes: list[int]) -> None:
        """They hear nothing until `wake`, so they miss writes for certain."""
        self.cables.cut(nodes, self.trial.others(nodes))
        self.job.pause(self.job.ranks_on(nodes))
        self.trial.nap(0.06, 0.16)

    def wake(self, nodes: list[int]) -> None:
        self.job.resume(self.job.ranks_on(nodes))
        self.cables.mend()

    def end(self) -> None:
        self.trial.demand_recovery()
        self.count()
        for what in ("benches", "takeovers"):
            self.trial.demand(self.trial.reached[what], f"there were no {what}")
        self.job.ask(GUESTS, "rest", seconds=30)
        self.job.dismiss(GUESTS)
        self.trial.end()


@scenario
def benched_sleepers(trial: Trial) -> None:
    """One to three nodes at a time freeze for 20 to 450 ms, under long waits and snapshots."""
    late = Late(trial)
    job, keys = late.job, [f"go/{index}" for index in range(12)]
    job.ask([*GUESTS, 0], "start_waiting", keys=keys)
    paths = []
    for turn in range(36):
        sleepers = trial.dice.sample(late.nodes, trial.dice.choice([1, 1, 1, 2, 2, 3]))
        awake = trial.dice.choice(job.ranks_on(trial.others(sleepers)))
        job.pause(job.ranks_on(sleepers))
        trial.nap(0.02, 0.1)
        if turn % 3 == 0:
            job.tell([awake], "write", keys=[keys[turn // 3]], size=100, seconds=5)
        elif turn % 6 == 1:
            paths.append(str(trial.folder / f"snapshot{turn}"))
            job.tell([awake], "snapshot", path=paths[-1])
        trial.nap(0, 0.35)
        job.resume(job.ranks_on(sleepers))
        job.await_answers([awake])
        trial.nap(0.05, 0.4)
    for call in (call for call in job.calls() if call.op == "snapshot"):
        trial.demand(call.status == "ok", f"nodes only froze, but {show(call)}")
    for path in paths:
        job.ask([0], "contents", path=path)
    late.end()


@scenario
def benched_behind_cuts(trial: Trial) -> None:
    """A key's holders are deaf, mute or cut off from each other for moments, and run on."""
    late = Late(trial)
    holders, notaries = late.place_of_key()
    for _ in range(30):
        some = trial.dice.choice([holders[:1], holders[:2], trial.dice.sample(holders, 2)[:1]])
        others = trial.dice.choice([holders, holders + notaries, list(late.nodes)])
        others = [node for node in others if node not in some]
        for senders, receivers in trial.dice.sample([(some, others), (others, some)], 2):
            late.cables.cut_one_way(senders, receivers)
            if trial.dice.random() < 0.6:
                break
        trial.nap(0.03, 0.4)
        late.cables.mend()
        trial.nap(0.1, 0.6)
    late.end()


@scenario
def benched_outlive_players(trial: Trial) -> None:
    """Holders miss writes. Two of the others or a domain die, and restart, as those wake."""
    late = Late(trial)
    job = late.job
    for turn in range(6):
        holders, notaries = late.place_of_key()
        late.count()
        order = holders if turn % 2 == 0 else trial.dice.sample(holders, len(holders))
        benched = order[: trial.dice.randint(1, len(holders) - 3)]
        players = order[len(benched) :]
        same_domain = job.nodes_in(job.shape.domain_of(players[0]))
        dead = trial.dice.choice([players[:2], players[:2], [players[0], *notaries[:1]]])
        dead = same_domain if turn % 4 == 3 else dead
        late.bench(benched)
        job.kill(job.ranks_on(dead))
        trial.nap(0, trial.dice.choice([0, 0.05, 0.8]))
        late.wake([node for node in benched if node not in dead])
        # Those that restart at once meet the elections.
        if turn % 3 == 1:
            trial.restart(job.ranks_on(dead))
        trial.demand_recovery(hurt=GUESTS)
        trial.reached["kills in a bench"] += late.count()["benches"] > 0
        trial.restart([rank for rank in job.ranks_on(dead) if rank not in job.alive])
    trial.demand(trial.reached["kills in a bench"], "nobody was benched when the others died")
    late.end()


@scenario
def benched_ensembles(trial: Trial) -> None:
    """A ledger, barriers, arrays and checkpoints go on through freezes, a kill and a restart."""
    late = Late(trial, mix={"light": 5, "count": 3, "cold": 1})
    job, arrays = late.job, ["array/0", "array/1"]

    def work(ranks: list[int]) -> None:
        job.ask(ranks, "act", role="tasks", name="tasks", count=1500, lease=0.3)
        job.ask([rank for rank in ranks if rank >= 0], "act", role="barriers", count=60)

    work(list(job.alive))
    job.ask([0, 1, -1], "act", role="arrays", keys=arrays, written=arrays, sizes=2, rest=0.02)
    for turn in range(30):
        if turn % 10 == 0:
            for part, rank in enumerate(range(turn // 5, turn // 5 + 2)):
                job.ask([rank], "act", role="model", run=turn // 10, part=part, parts=2)
        if turn == 15:
            sleeper, victim = trial.dice.sample(late.nodes, 2)
            late.bench([sleeper])
            job.kill(job.ranks_on([victim]))
            late.wake([sleeper])
            trial.restart(job.ranks_on([victim]))
            work(job.ranks_on([victim]))
        late.freeze(trial.dice.sample(late.nodes, trial.dice.choice([1, 1, 2])), 0.03, 0.4)
        trial.nap(0.05, 0.3)
    job.ask(job.alive, "rest", seconds=30)
    for op in ("result", "barrier", "get_array", "get_parts"):
        trial.demand(any((c.op, c.status) == (op, "ok") for c in job.calls()), f"no {op} ended ok")
    late.end()


@scenario
def benched_alone(trial: Trial) -> None:
    """Two holders miss writes, and the other three die. No survivor may give an old value."""
    late = Late(trial, Shape(20, 1, settings={"COPIES": "5"}), SMALL)
    job = late.job
    job.record.must_recover, job.record.may_lose = False, True
    holders = trial.dice.sample(late.place_of_key()[0], 5)
    late.bench(holders[:2])
    job.kill(holders[2:])
    late.wake(holders[:2])
    trial.nap(2)
    late.count()
    names = [f"node{node}" for node in holders[2:]]
    text = job.command("recover", "--dead", *names, exit_codes=(0, 1))
    trial.reached["ranges lost"] += "lost" in text
    trial.demand(("lost" in text) == (job.verdict() == "lost"), f"status differs from {text}")
    job.ask(GUESTS, "rest", seconds=1)
    job.dismiss(GUESTS)
    trial.end()


@scenario
def bench_unknown(trial: Trial) -> None:
    """Three holders and four notaries die. `recover` must ask for its flag, and then succeed."""
    late = Late(trial, Shape(30, 1, settings={"COPIES": "5"}), SMALL)
    job = late.job
    holders, notaries = late.place_of_key()
    job.ask(job.alive, "rest", seconds=5)
    job.ask(GUESTS, "close")
    job.dismiss(GUESTS)
    while job.status()["repair"]["copies_benched"]:
        trial.nap(0.1)
    dead = holders[:3] + notaries[:4]
    job.pause(dead)
    job.kill(dead)
    trial.nap(1.5)
    status, names = job.status(), [f"node{node}" for node in dead]
    trial.demand(status["ranges"]["undecidable"], f"status says {status['ranges']}")
    job.command("recover", "--dead", *names, exit_codes=(1,))
    job.command("recover", "--dead", *names, "--accept-old-values")
    trial.load(SMALL)
    trial.demand_recovery()
    trial.end()
