"""Every old holder of a range dies during its fill, so that only the recent keys survive."""

from __future__ import annotations

import time

from cables import Cables
from meaning import settled, show
from record import NEVER, WRITES, Call
from trial import Trial, scenario

from .fills import await_fillers, loaded_job, members
from .operators import reset


def lost_keys(trial: Trial, since: float, seconds: float = 3) -> set[str]:
    """Reads every key. One that has been written since that time must not be among the lost."""
    job = trial.job
    job.ask(job.alive, "rest", seconds=5)
    writes = [call for call in settled(job.calls()) if call.op in WRITES]
    keys, began = sorted({call.key for call in writes}), time.monotonic()
    job.ask([trial.dice.choice(list(job.alive))], "read", keys=keys, seconds=seconds)
    last = {call.key: call for call in job.calls() if call.op == "get" and call.begin > began}
    for write in writes:
        if write.status == "ok" and write.begin > since:
            read = last[write.key]
            trial.demand(read.status in ("ok", "none"), f"{show(write)}, but {show(read)}")
    for read in last.values():
        trial.demand(read.status != "unavailable", f"every holder is gone, but {show(read)}")
    return {key for key, read in last.items() if read.status == "lost"}


def _lose_holders(trial: Trial, cables: Cables, sequel: str) -> None:
    first, survivors = loaded_job(trial, cables, has_old_keys=True)
    job = trial.job
    job.record.may_lose = True
    stale = first[:1] if sequel == "stale" else []
    if stale:
        job.pause(stale)
        trial.nap(1.5)
    job.kill([rank for rank in first if rank not in stale])
    since = time.monotonic()
    await_fillers(trial)
    trial.nap(0.2, 0.6)
    job.kill(survivors)
    job.resume(stale)
    trial.nap(1)
    for _ in range(2):
        filler = members(job, "primary", "filling")[:1]
        if sequel == "kill":
            job.kill(filler)
            trial.restart(filler)
        elif sequel == "pause":
            job.pause(filler)
            trial.nap(1)
            job.resume(filler)
        elif sequel == "leave":
            job.ask(filler, "rest", seconds=5)
            job.dismiss(filler)
        trial.nap(1)
    cables.unshape()
    lost = lost_keys(trial, since)
    trial.demand(lost, "the fill had ended before its holders died")
    trial.demand(job.verdict() == "lost", "status does not say that keys are lost")

    asker, began = [trial.dice.choice(list(job.alive))], time.monotonic()
    job.ask(asker, "erase_prefix", prefix="nothing/")
    job.ask(asker, "survey")
    for call in job.calls():
        if call.begin > began and call.op in ("erase_prefix", "scan"):
            trial.demand(call.status == "lost", f"keys are lost, but {show(call)}")
    job.tell(asker, "snapshot", path=str(job.folder / "snapshot"))
    trial.nap(2)
    for call in (call for call in job.calls() if call.op == "snapshot"):
        trial.demand(call.status != "ok", f"keys are lost, but {show(call)}")
    # An erased key is lost too. This gives the reset something to erase, which no get may find.
    job.record.calls += [Call("put", key, began, sent="lost", timeout=NEVER) for key in lost]
    reset(job, lost)
    trial.load(threads=1, steps_a_second=300)
    trial.demand_recovery()
    job.kill(members(job, "primary"))
    trial.demand_recovery()
    trial.end()


@scenario
def holders_die_in_a_fill(trial: Trial) -> None:
    """All old holders die, then new members die, pause or leave. Recent keys outlast a reset."""
    cables = Cables()
    for sequel in ("kill", "pause", "leave"):
        _lose_holders(trial, cables, sequel)


@scenario
def stale_holder_in_a_fill(trial: Trial) -> None:
    """The only old holder that is left had missed writes before the fill. Its rows stay unused."""
    _lose_holders(trial, Cables(), "stale")
