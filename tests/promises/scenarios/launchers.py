"""Ranks and watched members under `holdfast launch`, on stand-ins for ssh, PBS and Flux."""

from __future__ import annotations

import contextlib
import json
import os
import signal
import time
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

from batch import Run, Start, boot
from record import Call
from resumes import as_save, as_writes, found_by, written_keys
from trial import Trial, scenario

# One spare more than any scenario needs, so that a run goes on if one is wasted.
# `check_spares` reports that.
WORKERS, SPARES = 6, 3
HUNG_SECONDS = 10
OPTIONS = f"--spares {SPARES} --lost-after 5"
MEMBERS = f"--hung-after {HUNG_SECONDS} --members {WORKERS}"
ONLY_FROZEN = ", on a host that had only frozen"


class Campaign:
    """The runs of one job."""

    def __init__(self, trial: Trial, site: Any, per_host: int) -> None:
        self.trial, self.site, self.per_host = trial, site, per_host
        self.size = WORKERS * per_host
        self.runs: list[Run] = []
        # When each host first froze, and the hosts that have to be replaced.
        self.frozen: dict[str, float] = {}
        self.lost: list[str] = []
        self.restarts = [0] * self.size

    @property
    def run(self) -> Run:
        return self.runs[-1]

    @property
    def spares(self) -> str:
        return f"--spares {len(self.site.daemons) - WORKERS}"

    def submit(self, options: str, limit: int = 0) -> None:
        keys = written_keys(call for run in self.runs for call in run.calls())
        self.runs.append(Run(self.site, options, keys, limit))
        self.restarts, self.frozen, self.lost = [0] * self.size, {}, []
        self.run.await_stage("opened", self.size)
        self.run.say("go")
        self.run.await_stage("working", self.size)
        self.trial.nap(2, 3)

    def strike(self, fault: str) -> None:
        """It spares the first two hosts, which run the script and the probes."""
        run, trial = self.run, self.trial
        start = run.latest(trial.dice.randrange(2 * self.per_host, self.size))
        mates = [each for each in map(run.latest, range(self.size)) if each.host == start.host]
        victims = [start] if fault in ("kill", "stop", "hang") else mates
        began = time.monotonic()
        if fault == "freeze":
            self.frozen.setdefault(start.host, began)
            for seconds in (0.1, 0.4, 1.5):
                stopped = run.pause(victims, whole_host=True)
                trial.nap(seconds / 2, seconds)
                run.resume(victims, stopped)
                trial.nap(0.5)
            return
        _harm(victims, began)
        if fault in ("power", "cut", "sleep"):
            self.lost.append(start.host)
        if fault == "kill":
            os.kill(start.pid, signal.SIGKILL)
        elif fault == "stop":
            run.pause(victims, whole_host=False)
        elif fault == "hang":
            run.say(f"{start.facts.name}.hang")
        elif fault == "power":
            self.site.power_off(start.host)
        elif fault == "cut":
            self.site.machines.cut(start.host)
        stopped = run.pause(victims, whole_host=True) if fault == "sleep" else []
        run.demand_recovery(began)
        for victim in victims:
            run.await_restart(victim)
            self.restarts[victim.number] += 1
        trial.reached[f"restarts after {fault}"] += len(victims)
        if fault in ("stop", "hang"):
            took = time.monotonic() - began
            trial.demand(took > HUNG_SECONDS - 1, f"a member was hung after only {took:.1f} s")
        trial.nap(1)
        if fault == "cut":
            self.site.machines.mend(start.host)
        if stopped:
            run.resume(victims, stopped)
        trial.nap(1.5, 2.5)

    def check_restarts(self) -> None:
        """Those that were hurt have restarted once each time, and no others."""
        run, found = self.run, [self.run.latest(number).restarts for number in range(self.size)]
        for number in (n for n in range(self.size) if found[n] != self.restarts[n]):
            hosts = {start.host for start in run.starts.values() if start.number == number}
            is_needless = found[number] > self.restarts[number] and bool(hosts & self.frozen.keys())
            self.trial.breaches.append(
                f"{number} has restarted {found[number]} times, not {self.restarts[number]}"
                + ONLY_FROZEN * is_needless
            )
        for start in run.starts.values():
            value, count = start.told_restarts, start.restarts
            self.trial.demand(
                value == count if run.has_members or not count else value > 0,
                f"{start.facts.name} has HOLDFAST_RESTARTS={value} after {count} restarts",
            )
        if run.has_members:
            newest = max(self.site.folder.glob("holdfast-*/members.json"), key=os.path.getmtime)
            told = [member["restarts"] for member in json.loads(newest.read_text())["members"]]
            self.trial.demand(told == found, f"members.json has {told} for the restarts {found}")

    def check_spares(self) -> None:
        """Each lost host has cost one spare, and the other spares are unused."""
        run, moves, due = self.run, self.run.moves(), list(self.lost)
        for host, spare in moves:
            if host in due:
                due.remove(host)
                continue
            is_frozen = host in self.frozen and host not in self.lost
            self.trial.breaches.append(
                f"the spare {spare} was wasted in place of {host}" + ONLY_FROZEN * is_frozen
            )
            if is_frozen:
                _harm([s for s in run.starts.values() if s.host == host], self.frozen[host])
        self.trial.demand(not due, f"launch names no spare for the lost hosts {due}")
        unused = set(run.hosts[WORKERS:]) - {spare for _, spare in moves}
        busy = sorted(unused & {start.host for start in run.starts.values()})
        self.trial.demand(not busy, f"the spares {busy} are in use, and replace no lost host")

    def doom(self) -> None:
        self.check_restarts()
        self.check_spares()
        _harm([self.run.latest(number) for number in range(self.size)], time.monotonic())
        self.run.record.must_recover = False

    def resume(self, options: str, since: float | None) -> None:
        """The next run has one instant after that time. With None, it has every write."""
        old, ended = self.run, time.monotonic()
        self.submit(options)
        before, after = old.calls(), self.run.calls()
        items = found_by(call for call in after if call.phase == "restored")
        begin = ended if since is None else since
        old.record.calls += as_save(written_keys(before), items, "resume", begin, ended)
        self.run.record.calls += as_writes(items)
        for call in (call for call in after if call.op == "resume"):
            old.record.calls.append(replace(call, begin=begin, end=ended, process="next run"))
            saved = Call("save", call.key, 0, 0, "ok", given=call.number, sent=call.seen)
            self.run.record.calls.append(saved)
            self.trial.reached["models resumed"] += call.number > 0
        self.trial.reached["keys restored"] += len(items)

    def end(self, has_script: bool = True) -> None:
        run = self.run
        self.check_restarts()
        run.audit(self.size, also=written_keys(run.record.calls))
        run.await_stage("done", self.size)
        if has_script:
            code = run.finish()
            self.trial.demand(code == 0, f"launch ended with {code}")
        else:
            text = "all ranks have ended, with exit code 0"
            run.until(text, lambda: text in self.site.read("holdfast-check/launch.out"))
        self.check_spares()


def _harm(victims: list[Start], moment: float) -> None:
    for victim in victims:
        victim.harmed_at = min(victim.harmed_at, moment)


@contextlib.contextmanager
def _campaign(trial: Trial, system: str, per_host: int = 1) -> Iterator[Campaign]:
    campaign = Campaign(trial, boot(system, WORKERS + SPARES, trial.folder), per_host)
    try:
        yield campaign
    finally:
        trial.histories += [run.close_record() for run in campaign.runs]
        for process in campaign.site.all:
            process.kill()
            process.wait()
        for record in trial.histories:
            replaced = {process.name: process.replaced_at for process in record.processes}
            late = (c for c in record.calls if c.begin > replaced.get(c.process, c.begin))
            trial.reached["calls of the replaced"] += sum(1 for _ in late)


def _some(trial: Trial, *groups: list[str]) -> list[str]:
    """One fault of each group, in any order."""
    return trial.dice.sample([trial.dice.choice(group) for group in groups], len(groups))


@scenario
def launched_ssh_members(trial: Trial) -> None:
    """Members die, stop and hang. A host is away until it is replaced. Then the first is lost."""
    with _campaign(trial, "ssh") as campaign:
        campaign.submit(f"{OPTIONS} {MEMBERS}")
        for fault in _some(trial, ["freeze"], ["kill"], ["stop"], ["hang"], ["cut", "sleep"]):
            campaign.strike(fault)
        run, began = campaign.run, time.monotonic()
        first = run.latest(0)
        _harm([first], began)
        campaign.lost.append(first.host)
        campaign.site.power_off(first.host)
        run.demand_recovery(began)
        run.await_restart(first)
        campaign.restarts[0] += 1
        trial.nap(3)
        campaign.end(has_script=False)


def _killed_by_pbs(trial: Trial, more: str, faults: list[str], per_host: int = 1) -> None:
    with _campaign(trial, "pbs", per_host) as campaign:
        campaign.submit(f"{OPTIONS} {more}")
        for fault in faults:
            campaign.strike(fault)
        campaign.doom()
        if trial.dice.random() < 0.5:
            campaign.site.power_off(campaign.run.latest(campaign.size - 1).host)
            trial.reached["hosts lost just before the kill"] += 1
            trial.nap(0, 1)
        campaign.site.cancel()
        campaign.run.finish()
        campaign.resume(f"{campaign.spares} {more}", since=None)
        campaign.end()


@scenario
def launched_pbs_members(trial: Trial) -> None:
    """After faults, PBS kills an ensemble that is writing. Its next run must have every write."""
    faults = _some(trial, ["freeze"], ["kill", "stop", "hang"], ["power", "cut", "sleep"])
    _killed_by_pbs(trial, MEMBERS, faults)


@scenario
def launched_pbs_ranks(trial: Trial) -> None:
    """The same with ranks."""
    _killed_by_pbs(trial, "--respawn", _some(trial, ["freeze"], ["kill"], ["power", "cut"]))


@scenario
def launched_pbs_thin(trial: Trial) -> None:
    """The same with three ranks on each host, of which one is thin."""
    faults = _some(trial, ["freeze"], ["kill"], ["power", "cut"])
    _killed_by_pbs(trial, "--respawn --per-host 3", faults, per_host=3)


@scenario
def launched_flux_members(trial: Trial) -> None:
    """After faults, the first host is lost, and Flux ends the job. Another host must save it."""
    with _campaign(trial, "flux") as campaign:
        campaign.submit(f"{OPTIONS} {MEMBERS}")
        for fault in _some(trial, ["freeze"], ["kill", "stop", "hang"], ["power"]):
            campaign.strike(fault)
        campaign.doom()
        began = time.monotonic()
        campaign.site.power_off("n0")
        campaign.run.finish()
        hosts = ",".join(campaign.site.daemons)
        campaign.resume(f"--hosts {hosts} {campaign.spares} --requeue {MEMBERS}", since=began)
        campaign.end()


@scenario
def launched_to_the_limit(trial: Trial) -> None:
    """Ranks work until PBS's or Flux's time limit is near. The job is saved, and resumes."""
    limit = 40
    with _campaign(trial, trial.dice.choice(["pbs", "flux"])) as campaign:
        options = f"{OPTIONS} --respawn --requeue --resubmit 'touch resubmitted'"
        campaign.submit(options, limit)
        for fault in _some(trial, ["freeze"], ["kill"]):
            campaign.strike(fault)
        campaign.doom()
        code = campaign.run.finish()
        trial.demand(code == 75, f"launch ended with {code}")
        trial.demand((trial.folder / "resubmitted").exists(), "it was not submitted again")
        # It saves a quarter of the limit before the end, which it knows to the second.
        campaign.resume(options, since=campaign.run.began + 0.75 * limit - 3)
        campaign.end()


@scenario
def launched_flapper(trial: Trial) -> None:
    """A host freezes twice for 1 s. It is never silent for `--lost-after`, so it must stay."""
    with _campaign(trial, "ssh") as campaign:
        campaign.submit(f"{OPTIONS} {MEMBERS}")
        run, start = campaign.run, campaign.run.latest(trial.dice.randrange(2, WORKERS))
        campaign.frozen[start.host] = time.monotonic()
        for _ in range(2):
            stopped = run.pause([start], whole_host=True)
            trial.nap(1)
            run.resume([start], stopped)
            trial.nap(1)
        trial.nap(12)
        campaign.end()
