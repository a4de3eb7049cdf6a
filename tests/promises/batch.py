"""Runs `holdfast launch` on the stand-ins of tests/cases for ssh, PBS and Flux, and harms it."""

from __future__ import annotations

import contextlib
import importlib
import io
import json
import os
import re
import signal
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cables import NoNamespace
from job import Stuck
from record import NEVER, Call, Process, Record, load_calls
from resumes import written_keys

HERE = Path(__file__).resolve().parent
LOGS = "holdfast-*/launch.out"


def boot(system: str, hosts: int, folder: Path) -> Any:
    """Moves this process to the namespace of the hosts' switch."""
    if os.geteuid():
        raise NoNamespace("the stand-ins for batch systems need root")
    sys.path.append(str(HERE.parent / "cases" / "support"))
    site = importlib.import_module("site_without_slurm").Site()
    os.rmdir(site.root)
    folder.mkdir(parents=True)
    site.root = str(folder)
    site.boot(system, hosts)
    return site


def processes_in(space: str) -> dict[int, int]:
    """A host's processes: for each ID that it has there, the ID that it has here."""
    found = {}
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if os.readlink(path / "ns" / "pid") == space:
                ids = (path / "status").read_text().partition("NSpid:")[2].splitlines()[0]
                found[int(ids.split()[-1])] = int(path.name)
    return found


@dataclass
class Start:
    facts: Process
    number: int
    restarts: int
    host: str
    space: str
    pid: int
    seen_at: float
    # Its HOLDFAST_RESTARTS, whereas `restarts` counts the processes before it.
    told_restarts: int
    harmed_at: float = NEVER

    def is_excused(self, calls: list[Call]) -> bool:
        """Only a victim may be turned away, and only once it has been harmed."""
        return self.harmed_at < NEVER and not any(
            call.process == self.facts.name
            and call.end < self.harmed_at
            and (call.status == "closed" or (call.op, call.status) == ("save", "conflict"))
            for call in calls
        )

    def runs(self) -> bool:
        with contextlib.suppress(OSError):
            return os.readlink(f"/proc/{self.pid}/ns/pid") == self.space and bool(
                Path(f"/proc/{self.pid}/cmdline").read_bytes()
            )
        return False


class Run:
    """One run of a batch job. It first reads `restored`, and works once it is told to go."""

    def __init__(self, site: Any, options: str, restored: list[str], limit: int = 0) -> None:
        self.site, self.has_members = site, "--members" in options
        self.folder = site.folder / "abcdefgh"[site.scripts]
        self.folder.mkdir()
        self.record = Record()
        self.starts: dict[str, Start] = {}
        self._over = threading.Event()
        (self.folder / "restored.json").write_text(json.dumps(restored))
        self.hosts = list(site.daemons)
        self._old_lines = set(site.read(LOGS).splitlines())
        self.began = time.monotonic()
        program = f"$PYTHON {HERE / 'launched.py'} {self.folder}"
        site.submit(
            f"exec env HOLDFAST_STORERS=2 holdfast launch $VIA --job check {options} {program}",
            limit=limit,
        )
        self._watcher = threading.Thread(target=self._watch, daemon=True)
        self._watcher.start()

    def _watch(self) -> None:
        """Notes each process that starts, and when it was last seen."""
        while not self._over.wait(0.05):
            for path in self.folder.glob("*.who"):
                if path.stem not in self.starts:
                    who = json.loads(path.read_text())
                    who["pid"] = processes_in(who["space"]).get(who["pid"], 0)
                    facts = Process(path.stem, -1 if self.has_members else who["number"])
                    start = Start(facts, seen_at=time.monotonic(), **who)
                    self.starts = {**self.starts, path.stem: start}
            for start in self.starts.values():
                now = time.monotonic()
                if start.runs():
                    start.seen_at = now

    def until(self, what: str, holds: Callable[[], object], seconds: float = 90) -> None:
        deadline = time.monotonic() + seconds
        while not holds():
            if time.monotonic() > deadline:
                raise Stuck(f"waited {seconds} s until {what}")
            time.sleep(0.05)

    def latest(self, number: int) -> Start:
        starts = (start for start in self.starts.values() if start.number == number)
        return max(starts, key=lambda start: start.restarts)

    def moves(self) -> list[tuple[str, str]]:
        """Each host that `launch` says it has replaced, with the spare that it took."""
        lines = (line for line in self.site.read(LOGS).splitlines() if line not in self._old_lines)
        return re.findall(r"node (\S+) is lost; restarting .* on (\S+)", "\n".join(lines))

    def await_stage(self, stage: str, count: int) -> None:
        def is_reached() -> bool:
            if len({start.number for start in self.starts.values()}) < count:
                return False
            names = (self.latest(number).facts.name for number in range(count))
            return all((self.folder / f"{name}.{stage}").exists() for name in names)

        self.until(f"all have {stage}", is_reached)

    def await_restart(self, old: Start) -> Start:
        self.until(f"{old.facts.name} restarts", lambda: self.latest(old.number) is not old)
        name = self.latest(old.number).facts.name
        self.until(f"{name} works", (self.folder / f"{name}.working").exists)
        return self.latest(old.number)

    def say(self, word: str) -> None:
        (self.folder / word).touch()

    def demand_recovery(self, since: float) -> None:
        self.record.blows.append(since)
        self.say("probe")
        self.until("every range has been probed", (self.folder / "probed").exists)
        (self.folder / "probed").unlink()

    def pause(self, starts: list[Start], whole_host: bool) -> list[int]:
        for start in starts:
            start.facts.pauses.append((time.monotonic(), NEVER))
        stopped = list(processes_in(start.space).values()) if whole_host else [start.pid]
        _signal(stopped, signal.SIGSTOP)
        return stopped

    def resume(self, starts: list[Start], stopped: list[int]) -> None:
        _signal(stopped, signal.SIGCONT)
        for start in starts:
            start.facts.pauses[-1] = (start.facts.pauses[-1][0], time.monotonic())

    def calls(self) -> list[Call]:
        return [call for path in sorted(self.folder.glob("*.calls")) for call in load_calls(path)]

    def audit(self, count: int, also: list[str]) -> None:
        self.say("rest")
        self.await_stage("rested", count)
        keys = sorted({*written_keys(self.calls()), *also})
        (self.folder / "audit.json").write_text(json.dumps(keys))
        self.say("audit")

    def finish(self) -> int | None:
        """Waits for the script's end or the job's, and gives the script's exit code."""
        try:
            with contextlib.redirect_stdout(io.StringIO()):
                code: int | None = self.site.finish()
        except AssertionError as error:
            raise Stuck(str(error)) from None
        return code

    def close_record(self) -> Record:
        self._over.set()
        self._watcher.join()
        self.record.calls += (calls := self.calls())
        resumed = {call.process: call.end for call in calls if call.op == "resume"}
        for start in self.starts.values():
            facts = start.facts
            self.record.processes.append(facts)
            facts.exit_code = 0
            if not (self.folder / f"{facts.name}.done").exists():
                facts.killed_at, facts.exit_code = start.seen_at, -signal.SIGKILL
                facts.left_behind = start.is_excused(calls)
            if self.has_members:
                name = f"{self.folder.name}{start.number}-{start.restarts + 1}"
                facts.replaced_at = resumed.get(name, NEVER)
        return self.record


def _signal(pids: list[int], number: int) -> None:
    for pid in filter(None, pids):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
