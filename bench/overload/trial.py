"""The steps that scenarios are made of, and the figures that every run reports."""

from __future__ import annotations

import random
import time
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any

from . import valkey
from .job import Caller, Job
from .outcomes import TICK, Outcomes
from .stage import RunFailed

MIB = 2**20
MOST_CALLS = 2**17  # In a queue or a batch.
KEY_BYTES = 10
DATA_BYTES = 256 * MIB  # In the values of all callers, unless that leaves one with under two.
FLIGHT_BYTES = 6 * 2**30  # In the calls of all callers. An open loop sheds what would pass it.
HOT_SHARE = 0.9
# A job is calm once small puts have all been prompt for QUIET seconds. The search ends after
# CALM_SEARCH seconds, so a figure near that means "not yet".
PROMPT = 0.1
QUIET = 1.0
CALM_SEARCH = 5.0
PROBES_A_SECOND = 400

Figures = dict[str, Any]
Pending = Callable[[], Outcomes]


class Trial:
    """A launched job, with callers whose keys are ready. Its links are shaped."""

    def __init__(self, job: Job, keys: int = 0, skewed: bool = False) -> None:
        self.job, self.case, self._skewed = job, job.case, skewed
        self._seen: list[Outcomes] = []
        self._extra: dict[str, Any] = {}
        case, nodes = job.case, range(job.case.nodes)
        if case.store == "valkey":
            self._extra["valkey"] = valkey.launch(job)
            self.callers = self._probers = job.add("valkey", [*nodes] * case.ranks)
        else:
            job.launch()
            self.callers = self._probers = list(job.ranks.values())
            if case.callers == "guests":
                self.callers = job.add("guest", nodes, case.language)
            elif case.language == "python":
                self._probers = job.add("guest", nodes)
        self.name_keys(self._probers, "probe", 64, 8)
        self._name_data(keys)
        if not case.puts:
            self.store("data")
        job.links.shape()
        job.starve()
        self.probe(0.3)()  # Opens the links, and lets the store see their speed.
        self._seen.clear()

    def name_keys(self, callers: Sequence[Caller], keys: str, count: int, size: int) -> None:
        def names(index: int) -> list[str]:
            hot = round(count * HOT_SHARE) if self._skewed and keys == "data" else 0
            chosen = self.job.stage.do("one_range", prefix=f"hot{index}/", count=hot) if hot else {}
            return [*chosen.get("names", []), *(f"{keys}{index}/{n}" for n in range(count - hot))]

        orders = [
            c.order("keys", keys=keys, names=names(i), size=size) for i, c in enumerate(callers)
        ]
        for caller, order in zip(callers, orders):
            caller.answer(order)

    def _name_data(self, keys: int) -> None:
        fitting = DATA_BYTES // len(self.callers) // self.case.size
        self.keys = keys or min(max(fitting, 2), 4096)
        self.name_keys(self.callers, "data", self.keys, self.case.size)

    def store(self, keys: str, count: int = 0, size: int = 0) -> None:
        """Puts every key once, gently."""
        count, size = count or self.keys, size or self.case.size
        depth = min(max(MIB // size, 1), 256)
        verb = "load" if self.case.store == "valkey" else "batches"
        order = {"keys": keys, "puts": True, "start": soon(), "seconds": 60} | self._extra
        stored = self.ask(verb, self.callers, count=count, depth=depth, **order)()
        if stored.ok < count * len(self.callers):
            raise RunFailed(f"the keys could not be stored: {dict(stored.endings)}")

    def ask(self, verb: str, callers: Sequence[Caller] = (), **arguments: Any) -> Pending:
        """Gives the callers one order. The result waits for their answers."""
        callers = callers or self.callers
        orders = [c.order(verb, seed=random.getrandbits(63), **arguments) for c in callers]

        def wait() -> Outcomes:
            self._seen.append(Outcomes(c.answer(order) for c, order in zip(callers, orders)))
            return self._seen[-1]

        return wait

    def load(self, callers: Sequence[Caller] = (), **load: Any) -> Pending:
        """Takes the fields of load.h's Load."""
        usual = {"keys": "data", "puts": self.case.puts, "tick": TICK, "start": soon()}
        return self.ask("load", callers, **(usual | self._extra | load))

    def open_loop(self, rate: float, callers: Sequence[Caller] = (), **load: Any) -> Pending:
        case, count = self.case, len(callers or self.callers)
        depth = float(MOST_CALLS)
        if case.puts or case.store == "valkey":  # Valkey keeps every answer that is not yet read.
            depth = min(depth, FLIGHT_BYTES / count / case.size)
        if case.backlog and case.times:
            depth = min(depth, case.backlog * rate / case.times / count)
        return self.load(callers, rate=rate / count, depth=max(int(depth), 1), **load)

    def batches(self, depth: int, count: int, seconds: float) -> tuple[Outcomes, float]:
        """Also returns how long they took."""
        start = time.monotonic()
        puts, depth = self.case.puts, min(depth, MOST_CALLS)
        done = self.ask(
            "batches", keys="data", puts=puts, depth=depth, count=count, seconds=seconds
        )()
        return done, done.ended - start

    def probe(self, seconds: float, callers: Sequence[Caller] = (), **load: Any) -> Pending:
        """A light load of 8-byte puts."""
        healthy = self.job.ranks.values()
        callers = callers or [c for c in self._probers if c.rank < 0 or c in healthy]
        usual = {"keys": "probe", "puts": True, "prompt": PROMPT, "depth": MOST_CALLS}
        rate = PROBES_A_SECOND / len(callers)
        return self.load(callers, rate=rate, seconds=seconds, **(usual | load))

    def time_until_calm(self, since: float) -> float:
        return max(self.probe(CALM_SEARCH, quiet=QUIET)().last_trouble - since, 0)

    @property
    def limit(self) -> float | None:
        """The calls a second that the links could carry if they carried only keys and values."""
        nodes, rate = self.case.nodes, self.job.links.payload_rate
        transfers = self._copies_moved * (1 - 1 / nodes)  # The caller's node may be a holder.
        busiest = HOT_SHARE * (1 - 1 / nodes) if self._skewed else transfers / nodes
        return rate / (busiest * (self.case.size + KEY_BYTES)) if rate and nodes > 1 else None

    @property
    def _copies_moved(self) -> int:
        return self.job.copies if self.case.puts else 1

    def best_depth(
        self, measure: Callable[[int, float], tuple[Outcomes, float]]
    ) -> tuple[int, float]:
        """Raises a closed loop's depth until its goodput stops rising, and returns the best."""
        # Large values on slow links need time for a few calls each.
        seconds = max(0.8, 6 * len(self.callers) / self.limit if self.limit else 0)
        depth = min(max(8192 // self.case.size, 1), 64)
        best = (depth, 0.0)
        while depth <= MOST_CALLS:
            outcomes, goodput = measure(depth, seconds)
            if self.job.setup.log:
                print(f"{self.case}: {goodput:.0f} calls a second at depth {depth}", flush=True)
            rising = goodput > best[1] * 1.05
            best = max(best, (depth, goodput), key=lambda pair: pair[1])
            # While calls are quick, a step that gains nothing may be noise and not the top.
            if outcomes.errors or (not rising and (outcomes.p99 or outcomes.longest) > PROMPT / 2):
                break
            depth *= 4
        self.probe(CALM_SEARCH, quiet=0.2)()
        if not best[1]:
            raise RunFailed(f"no capacity: even a closed loop ended {dict(outcomes.endings)}")
        return best

    def capacity(self) -> float:
        def closed_loop(depth: int, seconds: float) -> tuple[Outcomes, float]:
            outcomes = self.load(depth=depth, seconds=seconds)()
            return outcomes, outcomes.goodput(seconds / 4, seconds)

        return self.case.capacity or self.best_depth(closed_loop)[1]

    def count_bytes(self) -> Callable[[int], Figures]:
        """The result compares what was sent since with what that many good calls need."""
        before = self.job.links.sent_bytes()

        def compare(calls: int) -> Figures:
            now = self.job.links.sent_bytes()
            if before is None or now is None:
                return {}
            needed = max(calls, 1) * self._copies_moved * (self.case.size + KEY_BYTES)
            return {"sent_mb": (now - before) / 1e6, "bytes_ratio": (now - before) / needed}

        return compare

    def figures(self, main: Outcomes, **more: Any) -> Figures:
        """The longest call and the wrong values are those of the whole run."""
        errors = Counter({name: n for name, n in main.endings.items() if name != "ok"})
        figures = {
            "ok": main.ok,
            "endings": dict(errors),
            "unknown": main.endings["unknown"] / max(main.made, 1),
            "p99": main.p99 or None,
            "longest": max(outcomes.longest for outcomes in self._seen),
            "wrong": sum(outcomes.endings["wrong"] for outcomes in self._seen),
            "suspensions": self.job.false_suspensions() if self.job.ranks else None,
            "peak_mib": max((c.memory() / MIB for c in self.job.ranks.values()), default=None),
        }
        return {name: value for name, value in (more | figures).items() if value is not None}


def soon() -> float:
    """A time by which all callers have their orders."""
    return time.monotonic() + 0.05


def sleep_until(moment: float) -> None:
    time.sleep(max(moment - time.monotonic(), 0))
