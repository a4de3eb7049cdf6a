"""Launches ranks as any launcher would, with the HOLDFAST_* variables, and does them harm."""

from __future__ import annotations

import contextlib
import json
import os
import re
import select
import signal
import subprocess
import sys
import time
from collections.abc import Container, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from record import NEVER, Call, Process, Record, load_calls

# So few links that even a small job forwards its calls.
FORWARDING = {"LINKS": "12"}
# It ends by itself, even if the scenario is killed.
RIVAL = "import time\nend = time.monotonic() + 120\nwhile time.monotonic() < end: pass"


class Stuck(Exception):
    """A rank ended by itself, or did not carry out an order in time."""


@dataclass
class Shape:
    nodes: int
    nodes_per_domain: int
    ranks_per_node: int = 1
    memory_mib: int = 1024
    # Further HOLDFAST_* variables, without the prefix.
    settings: dict[str, str] = field(default_factory=dict)
    more_in_first_domain: int = 0
    # Each node's address, and the words that run a command there. Otherwise all share the loopback.
    hosts: list[tuple[str, list[str]]] = field(default_factory=list)

    def domain_of(self, node: int) -> int:
        return max(0, node - self.more_in_first_domain) // self.nodes_per_domain


@dataclass
class Life:
    facts: Process
    child: subprocess.Popen[bytes]
    answers: int
    owed: int = 1

    def memory(self, kind: str) -> int:
        if self.child.returncode is not None:
            return 0
        status = Path(f"/proc/{self.child.pid}/status").read_text()
        found = re.search(kind + r":\s*(\d+) kB", status)
        return int(found[1]) << 10 if found else 0


def address_of(node: int) -> str:
    return f"127.77.{node // 200}.{node % 200 + 1}"


class Job:
    def __init__(self, shape: Shape, folder: Path) -> None:
        self.shape = shape
        self.folder = folder
        self.size = shape.nodes * shape.ranks_per_node
        self.record = Record(memory_budget=shape.memory_mib << 20)
        self.record.retry_for = float(shape.settings.get("RETRY_FOR", 0))
        self.alive: dict[int, Life] = {}
        self._lives: list[Life] = []
        self._rivals: list[subprocess.Popen[bytes]] = []
        (folder / "meeting").mkdir(parents=True)

    def ranks_on(self, nodes: Iterable[int]) -> list[int]:
        each = self.shape.ranks_per_node
        return [node * each + place for node in nodes for place in range(each)]

    def nodes_in(self, domain: int) -> list[int]:
        return [node for node in range(self.shape.nodes) if self.shape.domain_of(node) == domain]

    def start(self, ranks: Iterable[int], spare: int | None = None) -> None:
        """A rank below 0 is a guest. A spare is a node beyond those of the shape."""
        for rank in ranks:
            node = rank // self.shape.ranks_per_node if spare is None else spare
            name = f"{self.folder.name[0]}{rank}-{len(self._lives)}"
            address, prefix = self.shape.hosts[node] if self.shape.hosts else (address_of(node), [])
            settings = {
                "DIR": self.folder / "meeting",
                "RANK": rank,
                "SIZE": self.size,
                "NODE": f"node{node}",
                "DOMAIN": f"chassis{self.shape.domain_of(node)}",
                "ADDRESS": address,
                "MEMORY": f"{self.shape.memory_mib}MiB",
                **self.shape.settings,
            }
            if rank < 0:
                settings = {k: v for k, v in settings.items() if k in ("DIR", "RETRY_FOR")}
            environment = {k: v for k, v in os.environ.items() if not k.startswith("HOLDFAST_")}
            environment.update({f"HOLDFAST_{k}": str(v) for k, v in settings.items()})
            ours, theirs = os.pipe()
            base = self.folder / name
            program = [sys.executable, "-B", str(Path(__file__).with_name("rank.py"))]
            with open(f"{base}.out", "wb") as out, open(f"{base}.err", "wb") as err:
                child = subprocess.Popen(
                    [*prefix, *program, f"{base}.calls", name, str(theirs)],
                    stdin=subprocess.PIPE,
                    stdout=out,
                    stderr=err,
                    env=environment,
                    pass_fds=[theirs],
                )
            os.close(theirs)
            self.alive[rank] = Life(Process(name, rank), child, ours)
            self._lives.append(self.alive[rank])
            self.record.processes.append(self.alive[rank].facts)

    def tell(self, ranks: Iterable[int], order: str, **arguments: Any) -> None:
        for rank in ranks:
            life = self.alive[rank]
            assert life.child.stdin is not None
            try:
                life.child.stdin.write(json.dumps([order, arguments]).encode() + b"\n")
                life.child.stdin.flush()
            except BrokenPipeError:
                raise Stuck(self._last_words(life)) from None
            life.owed += 1

    def await_answers(self, ranks: Iterable[int], seconds: float = 70) -> None:
        deadline = time.monotonic() + seconds
        for life in [self.alive[rank] for rank in ranks]:
            poll = select.poll()
            poll.register(life.answers, select.POLLIN)
            while life.owed:
                if not poll.poll(max(0.0, deadline - time.monotonic()) * 1000):
                    raise Stuck(f"{life.facts.name} has not finished an order after {seconds} s")
                if not os.read(life.answers, 1):
                    raise Stuck(self._last_words(life))
                life.owed -= 1
            life.facts.memory_at_open = life.facts.memory_at_open or life.memory("VmRSS")

    def ask(self, ranks: Iterable[int], order: str, **arguments: Any) -> None:
        ranks = list(ranks)
        self.tell(ranks, order, **arguments)
        self.await_answers(ranks)

    def await_launch(self) -> None:
        """Returns once the ranks have met, which is before a restore has ended."""
        deadline = time.monotonic() + 60
        while not (self.folder / "meeting" / "holdfast.job").exists():
            if time.monotonic() > deadline:
                raise Stuck("the ranks have not met after 60 s")
            time.sleep(0.001)

    def await_first_answer(self) -> None:
        if not select.select([life.answers for life in self.alive.values()], [], [], 60)[0]:
            raise Stuck("no rank has answered after 60 s")

    def drop_unanswered(self, ranks: list[int]) -> list[int]:
        """Kills those that are still in `open`, and returns the others."""
        ready = select.select([self.alive[rank].answers for rank in ranks], [], [], 0)[0]
        self.kill([rank for rank in ranks if self.alive[rank].answers not in ready])
        return [rank for rank in ranks if rank in self.alive]

    def _last_words(self, life: Life) -> str:
        errors = (self.folder / f"{life.facts.name}.err").read_text(errors="replace")
        return f"{life.facts.name} ended with code {life.child.wait()}: {errors[-400:]}"

    def kill(self, ranks: Iterable[int]) -> None:
        victims = [self.alive.pop(rank) for rank in ranks]
        for life in victims:
            life.facts.memory_peak = life.memory("VmHWM")
        for life in victims:
            life.facts.killed_at = time.monotonic()
            life.child.kill()
        for life in victims:
            life.facts.exit_code = life.child.wait()

    def pause(self, ranks: Iterable[int]) -> None:
        for rank in ranks:
            self.alive[rank].facts.pauses.append((time.monotonic(), NEVER))
            self.alive[rank].child.send_signal(signal.SIGSTOP)

    def resume(self, ranks: Iterable[int]) -> None:
        for rank in ranks:
            self.alive[rank].child.send_signal(signal.SIGCONT)
            pauses = self.alive[rank].facts.pauses
            pauses[-1] = (pauses[-1][0], time.monotonic())

    def confine(self, core: int, rivals: int) -> None:
        """Moves the ranks that now run to one core, with rivals that compute until the job ends."""
        for _ in range(rivals):
            self._rivals.append(subprocess.Popen([sys.executable, "-S", "-c", RIVAL]))
            os.sched_setaffinity(self._rivals[-1].pid, {core})
        for life in self.alive.values():
            for thread in Path(f"/proc/{life.child.pid}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), {core})

    def command(self, name: str, *arguments: str, exit_codes: Container[int] = (0,)) -> str:
        """Runs a subcommand of `holdfast` on this job, and returns its output."""
        words = ["holdfast", name, "--dir", str(self.folder / "meeting"), *arguments]
        try:
            done = subprocess.run(words, capture_output=True, text=True, timeout=60, check=False)
        except (subprocess.TimeoutExpired, FileNotFoundError) as error:
            raise Stuck(str(error)) from None
        if done.returncode not in exit_codes:
            raise Stuck(f"holdfast {name} ended with {done.returncode}: {done.stderr}")
        return done.stdout

    def status(self) -> Any:
        return json.loads(self.command("status", "--json", "--interval", "0.2", exit_codes=(0, 2)))

    def verdict(self) -> str:
        return str(self.status()["verdict"])

    def locate(self, key: str) -> Any:
        return json.loads(self.command("locate", "--json", key, exit_codes=(0, 2)))

    def await_safety(self, seconds: float = 60) -> None:
        """Returns once the job says that it can bear the next failure."""
        deadline = time.monotonic() + seconds
        while (verdict := self.verdict()) != "safe":
            if time.monotonic() > deadline:
                raise Stuck(f"the job is still {verdict} after {seconds} s")

    def order_exit(self, ranks: list[int], code: int) -> None:
        """They end their program with the store open. `dismiss` waits for that."""
        for rank in ranks:
            self.alive[rank].facts.ordered_exit_code = code
        self.tell(ranks, "exit", code=code)

    def declare_dead(self, nodes: Iterable[int], loses_keys: bool = False) -> None:
        """What an operator does for a job that is too small to decide by itself."""
        names = (f"node{node}" for node in nodes)
        self.command("recover", "--dead", *names, exit_codes=(1 if loses_keys else 0,))

    def set_aside(self, rank: int) -> int:
        """Frees the rank for another process, and returns the number that this one goes by now."""
        alias = self.size + len(self._lives)
        self.alive[alias] = self.alive.pop(rank)
        self.alive[alias].facts.left_behind = True
        return alias

    def try_to_replace(self, ranks: list[int], spare: int, seconds: float) -> list[int]:
        """Starts ranks that still run again, for so long. Returns those whose `open` ended."""
        old = {rank: self.alive.pop(rank) for rank in ranks}
        self.start(ranks, spare)
        time.sleep(seconds)
        opened = self.drop_unanswered(ranks)
        self.kill(opened)
        del self.record.processes[-len(ranks) :]
        self.alive.update(old)
        return opened

    def calls(self) -> list[Call]:
        return [call for path in sorted(self.folder.glob("*.calls")) for call in load_calls(path)]

    def dismiss(self, ranks: Iterable[int], seconds: float = 20) -> None:
        """Lets the ranks end by themselves."""
        leaving = {rank: self.alive[rank] for rank in ranks}
        for life in leaving.values():
            life.facts.memory_peak = life.memory("VmHWM")
            assert life.child.stdin is not None
            life.child.stdin.close()
        for rank, life in leaving.items():
            try:
                life.facts.exit_code = life.child.wait(seconds)
            except subprocess.TimeoutExpired:
                raise Stuck(f"{life.facts.name} does not exit") from None
            del self.alive[rank]

    def dismiss_rivals(self) -> None:
        while self._rivals:
            self._rivals[-1].kill()
            self._rivals.pop().wait()

    def finish(self) -> Record:
        self.dismiss_rivals()
        self.kill([rank for rank, life in self.alive.items() if life.child.poll() is None])
        for life in self._lives:
            os.close(life.answers)
            life.facts.exit_code = life.child.wait()
            life.facts.stdout_bytes = (self.folder / f"{life.facts.name}.out").stat().st_size
        self.record.calls += self.calls()
        return self.record
