"""The loads, each with what it must achieve besides the targets that hold for all."""

from __future__ import annotations

import os
import signal
import time
from collections.abc import Callable
from dataclasses import replace

from .case import Case
from .job import Job, staged
from .outcomes import Outcomes
from .repair import repair
from .stage import RunFailed, Setup
from .trial import MIB, MOST_CALLS, Figures, Trial, sleep_until, soon

VICTIM = 0  # The node that fails.


def _overload(trial: Trial) -> Figures:
    seconds, capacity = trial.case.seconds or 5, trial.capacity()
    compare = trial.count_bytes()
    outcomes = trial.open_loop(capacity * trial.case.times, seconds=seconds)()
    # Until calls have begun to expire, any store keeps its capacity.
    goodput = outcomes.goodput(seconds / 2, seconds)
    return trial.figures(
        outcomes,
        goodput=goodput,
        share=goodput / capacity / min(trial.case.times, 1),
        capacity=capacity,
        limit=trial.limit,
        made_times=outcomes.made / seconds / capacity,
        calm=trial.time_until_calm(outcomes.ended),
        **compare(outcomes.ok),
    )


def open_loop(job: Job) -> Figures:
    return _overload(Trial(job))


def skew(job: Job) -> Figures:
    return _overload(Trial(job, skewed=True))


def burst(job: Job) -> Figures:
    trial, count = Trial(job), job.case.count
    compare = trial.count_bytes()
    start = soon()
    if job.case.language == "python":
        outcomes = trial.batches(count, count, seconds=0)[0]
    else:
        outcomes = trial.load(start=start, count=count, depth=count, seconds=10)()
    return trial.figures(
        outcomes,
        goodput=outcomes.ok / (outcomes.ended - start),
        limit=trial.limit,
        calm=trial.time_until_calm(outcomes.ended),
        **compare(outcomes.ok),
    )


def batches(job: Job) -> Figures:
    trial, seconds = Trial(job), job.case.seconds or 4

    def timed(depth: int, seconds: float) -> tuple[Outcomes, float]:
        outcomes, took = trial.batches(depth, 2**62, seconds)
        return outcomes, outcomes.ok / took

    depth, capacity = trial.best_depth(timed)
    count = job.case.count or max(round(capacity * seconds / len(trial.callers)), 1)
    well_sized = count * len(trial.callers) / capacity
    outcomes, took = trial.batches(depth, count, well_sized)
    if outcomes.ok == count * len(trial.callers):
        well_sized = took  # It was faster than the short trial of that size suggested.
    compare = trial.count_bytes()
    outcomes, took = trial.batches(count, count, 2 * well_sized)
    return trial.figures(
        outcomes,
        slowdown=took / well_sized,
        left=count * len(trial.callers) - outcomes.ok,
        goodput=outcomes.ok / took,
        capacity=capacity,
        limit=trial.limit,
        well_sized=depth,
        huge=min(count, MOST_CALLS),
        calm=trial.time_until_calm(outcomes.ended),
        **compare(outcomes.ok),
    )


def half_speed(job: Job) -> Figures:
    trial, slow = Trial(job), job.case.seconds or 10
    capacity, before, after = trial.capacity(), 0.5, 3.5
    rate, seconds, start = capacity * job.case.times, before + slow + after, soon()
    compare = trial.count_bytes()
    load = trial.open_loop(rate, start=start, seconds=seconds)
    sleep_until(start + before)
    job.links.shape(0.5)
    sleep_until(start + before + slow)
    job.links.shape()
    mended = time.monotonic()
    probes = trial.probe(after)()
    outcomes = load()
    return trial.figures(
        outcomes,
        goodput=outcomes.goodput(before, before + slow),
        capacity=capacity,
        limit=trial.limit,
        stall=outcomes.longest_stall(before, seconds, rate / 2),
        calm=max(probes.last_trouble, outcomes.last_trouble, mended) - mended,
        **compare(outcomes.ok),
    )


def light(job: Job) -> Figures:
    """One rank makes only small puts. Those that the flooding ranks make are reported too."""
    trial, seconds = Trial(job), job.case.seconds or 4
    capacity = trial.capacity()
    *others, quiet = job.ranks.values()
    flooders = [caller for caller in trial.callers if caller is not quiet]
    flood = trial.open_loop(capacity * job.case.times, flooders, seconds=seconds)
    among = trial.probe(seconds, others)
    outcomes, flooded = trial.probe(seconds, [quiet])(), flood()
    return trial.figures(
        outcomes,
        errors=outcomes.errors,
        flooder_p99=among().p99,
        goodput=flooded.goodput(seconds / 2, seconds),
        capacity=capacity,
        limit=trial.limit,
        calm=trial.time_until_calm(flooded.ended),
    )


def big(job: Job) -> Figures:
    """One call at a time on idle links, from each of a few callers in turn."""
    trial = Trial(job, keys=1)
    compare = trial.count_bytes()
    callers = trial.callers[: job.case.count]
    outcomes = Outcomes(vars(trial.load([caller], count=1, seconds=1)()) for caller in callers)
    figures = {"calm": trial.time_until_calm(outcomes.ended), **compare(outcomes.ok)}
    if not outcomes.errors:
        job.links.unshape()
        trial.ask("batches", callers, keys="data", puts=False, count=1, depth=1, seconds=10)()
    return trial.figures(outcomes, errors=outcomes.errors, **figures)


def restore(job: Job) -> Figures:
    case, path = job.case, str(job.directory / "snapshot")
    order = {"keys": "data", "count": case.count, "depth": 1, "seconds": 30}
    names = [f"data/{index}" for index in range(case.count)]
    with staged(replace(case, link="loopback"), job.setup) as first:
        first.launch()
        first.ranks[0].do("keys", keys="data", names=names, size=case.size)
        first.ranks[0].do("batches", puts=True, **order)
        saved = first.ranks[0].do("snapshot", path=path, seconds=60)["endings"]
        if "ok" not in saved:
            raise RunFailed(f"the snapshot ended {saved}")
    job.links.shape()
    job.starve()
    # Enough for all copies to pass through one link, twice.
    patience = 10 + 8 * case.count * case.size / (job.links.payload_rate or 1e9)
    start = time.monotonic()
    job.launch(restore=path, timeout=f"{patience:.0f}")
    took, sent = time.monotonic() - start, job.links.sent_bytes()
    job.links.unshape()
    job.ranks[0].do("keys", keys="data", names=names, size=case.size)
    read = Outcomes([job.ranks[0].do("batches", puts=False, **order)])
    figures = {"took": took, "wrong": case.count - read.ok, "suspensions": job.false_suspensions()}
    if sent is not None:
        figures["bytes_ratio"] = sent / (case.count * case.size * job.copies)
    return figures


def _survivors(trial: Trial) -> Trial:
    """Leaves out the callers of the node that is to fail."""
    trial.callers = [c for c in trial.callers if c.rank not in trial.job.ranks_of(VICTIM)]
    return trial


def rejoin(job: Job) -> Figures:
    trial, seconds = _survivors(Trial(job, keys=16)), job.case.seconds or 5
    job.links.unshape()
    # On slow links, only as much as the rank can get back during the run.
    stored = min(400e6, job.links.payload_rate * seconds or 400e6)
    count = max(round(stored / len(trial.callers) / 1e6), 1)
    trial.name_keys(trial.callers, "old", count, 10**6)
    trial.store("old", count, 10**6)
    job.fail(VICTIM, "kill")
    time.sleep(1.5)
    job.links.shape()
    rate = min(300e6 / job.case.size, 20_000, (trial.limit or 1e9) / 4)
    load = trial.open_loop(rate, seconds=seconds)
    time.sleep(1)
    start = time.monotonic()
    job.restart(VICTIM)
    took, outcomes = time.monotonic() - start, load()
    return trial.figures(outcomes, errors=outcomes.errors, took=took)


def failure(job: Job) -> Figures:
    trial, seconds = _survivors(Trial(job)), job.case.seconds or 4
    capacity, before, start = trial.capacity(), 2.5 if job.case.times > 1 else 1, soon()
    compare = trial.count_bytes()
    load = trial.open_loop(capacity * job.case.times, start=start, seconds=before + seconds)
    sleep_until(start + before)
    job.fail(VICTIM, job.case.fault)
    probes, outcomes = trial.probe(seconds)(), load()
    usual = capacity * min(job.case.times, 1)
    return trial.figures(
        outcomes,
        stall=outcomes.longest_stall(before, before + seconds, usual),
        small_longest=probes.longest,
        small_errors=probes.errors,
        goodput=outcomes.goodput(before, before + seconds),
        capacity=capacity,
        limit=trial.limit,
        calm=trial.time_until_calm(outcomes.ended),
        **compare(outcomes.ok),
    )


def waits(job: Job) -> Figures:
    """Abandons more waits than the ranks have room for: in freed queues, or with killed guests."""
    trial, each = Trial(job, keys=1), 16_000
    rounds = MOST_CALLS // each + 2
    for turn in range(rounds):
        if job.case.callers == "ranks":
            callers = trial.callers[:1]
        else:
            callers = job.add("guest", [*range(job.case.nodes)] * 2)
        for caller in callers:
            trial.ask("waits", [caller], count=each, prefix=f"never/{turn}/{caller.pid}/")()
        time.sleep(0.3)
        for caller in callers:
            if job.case.callers == "ranks":
                caller.do("free_waits")
            else:
                os.kill(caller.pid, signal.SIGKILL)
    calm = trial.time_until_calm(time.monotonic())
    outcomes = trial.probe(0.5)()
    return trial.figures(outcomes, errors=outcomes.errors, calm=calm)


def _memory_figures(trial: Trial, outcomes: Outcomes, **more: float) -> Figures:
    growth = max(rank.memory() - rank.idle_memory for rank in trial.job.ranks.values())
    return trial.figures(outcomes, over_budget_mib=(growth - trial.case.memory) / MIB, **more)


def _few_keys(case: Case) -> int:
    """The stored data takes a small part of the budget."""
    return max(MIB // 4 // case.size, 1)


def _guest_calls(case: Case) -> int:
    return case.count or min(16 * case.memory // case.size, 16_000)


def flood(job: Job) -> Figures:
    trial = Trial(job, keys=_few_keys(job.case))
    depth = job.case.count or min(max(2 * job.case.memory // job.case.size, 1), MOST_CALLS)
    outcomes = trial.load(depth=depth, seconds=job.case.seconds or 4)()
    calm = trial.time_until_calm(outcomes.ended)
    return _memory_figures(trial, outcomes, full=outcomes.endings["full"], calm=calm)


def stopped_guest(job: Job) -> Figures:
    """Guests ask for far more than the budget, and are stopped before they can read it."""
    trial = Trial(job, keys=_few_keys(job.case))
    count, start = _guest_calls(job.case), soon()
    trial.load(start=start, count=count, depth=count, seconds=1)
    sleep_until(start + 0.02)
    for guest in trial.callers:
        os.kill(guest.pid, signal.SIGSTOP)
    outcomes = trial.probe(job.case.seconds or 4)()
    return _memory_figures(trial, outcomes, errors=outcomes.errors)


def slow_guest(job: Job) -> Figures:
    """Guests keep far more than the budget in flight, but run only a tenth of the time."""
    trial, seconds = Trial(job, keys=_few_keys(job.case)), job.case.seconds or 4
    depth, end = _guest_calls(job.case), soon() + seconds
    load, probes = trial.load(depth=depth, seconds=seconds), trial.probe(seconds)
    while time.monotonic() < end:
        for number, lasting in ((signal.SIGSTOP, 0.18), (signal.SIGCONT, 0.02)):
            for guest in trial.callers:
                os.kill(guest.pid, number)
            time.sleep(lasting)
    outcomes = probes()
    # A stopped process cannot keep to a deadline, so of the guests' calls only the values count.
    figures = _memory_figures(trial, outcomes, errors=outcomes.errors)
    return figures | {"wrong": load().endings["wrong"]}


def fragments(job: Job) -> Figures:
    """Fills the store with ever larger values, and erases 60% at random in between."""
    trial = Trial(job, keys=1)
    for size, erase in ((2100, 0.6), (6500, 0.6), (20_000, 0.0)):
        outcomes = trial.ask("fill", trial.callers[:1], size=size, erase=erase)()
        time.sleep(1)
    return _memory_figures(trial, outcomes)


# Each with the settings that it has unless the case says otherwise.
SCENARIOS: dict[str, tuple[Callable[[Job], Figures], str]] = {
    "open": (open_loop, "times=2"),
    "skew": (skew, "times=2"),
    "burst": (burst, "count=2000"),
    "batches": (batches, "size=1MB"),
    "halfspeed": (half_speed, "link=1g times=0.8"),
    "light": (light, "link=1g times=2"),
    "big": (big, "link=1g size=64MiB count=3"),
    "restore": (restore, "link=1g size=64MiB count=2"),
    "rejoin": (rejoin, "size=1MB"),
    "failure": (failure, "times=0.8"),
    "repair": (repair, "nodes=40 link=10m size=4000 count=2"),
    "waits": (waits, "nodes=3"),
    "flood": (flood, "size=30000 memory=64MiB"),
    "stopped": (stopped_guest, "size=1MB memory=64MiB callers=guests op=get"),
    "slow": (slow_guest, "size=1MB memory=64MiB callers=guests op=get"),
    "fragments": (fragments, "nodes=4 memory=256MiB"),
}


def check(case: Case) -> None:
    """Raises ValueError for settings that the scenario cannot honour."""
    needs = {
        "Valkey runs only open, burst and halfspeed, from C": case.store == "holdfast"
        or (case.scenario in ("open", "burst", "halfspeed") and case.language == "c"),
        "Python runs only burst and batches": case.language == "c"
        or case.scenario in ("burst", "batches"),
        "loopback has no speed to halve": case.scenario != "halfspeed" or case.link != "loopback",
        "repair needs shaped links": case.scenario != "repair" or case.link != "loopback",
        "only in repair can a node leave": case.scenario == "repair" or case.fault != "leave",
        "its callers are ranks": case.scenario not in ("rejoin", "failure", "repair", "restore")
        or case.callers == "ranks",
        "its callers are guests": case.scenario not in ("stopped", "slow")
        or case.callers == "guests",
        "values have 1 byte to 64 MiB": 1 <= case.size <= 64 * MIB,
        "a job has at least 3 nodes with ranks": case.nodes >= 3 and case.ranks >= 1,
    }
    for need, met in needs.items():
        if not met:
            raise ValueError(f"{case}: {need}")


def run(case: Case, setup: Setup) -> Figures:
    with staged(case, setup) as job:
        return SCENARIOS[case.scenario][0](job)
