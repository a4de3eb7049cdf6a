"""A running job whose processes take orders."""

from __future__ import annotations

import contextlib
import json
import os
import re
import signal
import socket
import sys
import tempfile
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from .case import Case
from .links import Links
from .stage import RunFailed, Setup, Stage

PATIENCE = 90  # For any answer, in seconds.


class Caller:
    """One process of caller.cpp or caller.py."""

    def __init__(self, listener: socket.socket) -> None:
        link = listener.accept()[0]
        link.settimeout(PATIENCE)
        with link:
            self._stream = link.makefile("rw")
        self._orders = 0
        self._answers: dict[int, Any] = {}
        self.rank = self.pid = self.idle_memory = 0

    def greet(self, library: Path) -> None:
        """Waits until the process has opened the store."""
        hello = self._read()
        self.rank, self.pid = hello["rank"], hello["pid"]
        # A loader that finds nothing in LD_LIBRARY_PATH would quietly measure our own build.
        if not Path(hello["library"]).resolve().is_relative_to(library):
            raise RunFailed(f"the caller loaded {hello['library']}, which is not in {library}")
        self.idle_memory = self.memory("VmRSS")

    def order(self, verb: str, **arguments: Any) -> int:
        self._orders += 1
        message = {"do": verb, "id": self._orders, **arguments}
        print(json.dumps(message), file=self._stream, flush=True)
        return self._orders

    def answer(self, order: int) -> Any:
        while order not in self._answers:
            message = self._read()
            self._answers[message["id"]] = message["answer"]
        return self._answers.pop(order)

    def do(self, verb: str, **arguments: Any) -> Any:
        return self.answer(self.order(verb, **arguments))

    def memory(self, field: str = "VmHWM") -> int:
        found = re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{self.pid}/status").read_text())
        if found is None:
            raise RunFailed(f"rank {self.rank} has died")
        return int(found[1]) * 1024

    def close(self) -> None:
        with contextlib.suppress(OSError):
            self._stream.close()

    def _read(self) -> Any:
        if not (line := self._stream.readline()):
            raise RunFailed(f"rank {self.rank} has died")
        message = json.loads(line)
        if message.get("error"):
            raise RunFailed(message["error"])
        return message


class Job:
    def __init__(self, case: Case, setup: Setup, stack: contextlib.ExitStack) -> None:
        self.case, self.setup, self.stack = case, setup, stack
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self._listener = stack.enter_context(socket.socket(socket.AF_UNIX))
        self._listener.bind(str(self.directory / "orders"))
        self._listener.listen(case.nodes * case.ranks)
        self._listener.settimeout(PATIENCE)
        self._links_to_callers = stack.enter_context(contextlib.ExitStack())
        self.stage = Stage(setup, setup.cores[: case.cores or None])
        stack.callback(self.stage.close)
        self.links = Links(self.stage, case)
        self.ranks: dict[int, Caller] = {}  # The healthy ones.
        self.copies = 0
        self._failed: set[int] = set()
        self._environment = {
            "LD_LIBRARY_PATH": str(setup.library / "lib"),
            "PYTHONPATH": str(setup.library / "python"),
            "HOLDFAST_DIR": str(self.directory / "job"),
            "HOLDFAST_LOG": "stderr" if setup.log else "off",
        }

    def launch(self, **settings: str) -> None:
        """Returns once every rank has opened. `settings` are the library's, such as `restore`."""
        case = self.case
        if case.memory:
            settings["memory"] = str(case.memory)
        if case.copies:
            settings["copies"] = str(case.copies)
        variables = {f"HOLDFAST_{name.upper()}": value for name, value in settings.items()}
        self.copies = self.stage.do(
            "launch",
            nodes=case.nodes,
            ranks=case.ranks,
            nodes_per_domain=max(case.nodes // case.domains, 1),
            copies=case.copies,
            command=self._command("rank", case.language if case.callers == "ranks" else "c"),
            environment=self._environment | variables,
            directory=self._environment["HOLDFAST_DIR"],
        )["copies"]
        ranks = self._accept(case.nodes * case.ranks)
        self.ranks = {caller.rank: caller for caller in sorted(ranks, key=lambda c: c.rank)}

    def add(self, role: str, nodes: Iterable[int], language: str = "c") -> list[Caller]:
        """Starts a guest, or a Valkey client, on each of the nodes. They come in no set order."""
        nodes = list(nodes)
        for node in nodes:
            self.stage.start(node, self._command(role, language), self._environment)
        return self._accept(len(nodes))

    def starve(self) -> None:
        for _ in range(self.case.spinners):
            self.stage.start(0, ["sh", "-c", "while :; do :; done"], {})

    def ranks_of(self, node: int) -> range:
        return range(node * self.case.ranks, (node + 1) * self.case.ranks)

    def fail(self, node: int, fault: str) -> None:
        """A silent node loses its packets, or on loopback is stopped."""
        self._failed.update(self.ranks_of(node))
        victims = [self.ranks.pop(rank) for rank in self.ranks_of(node)]
        if fault == "silent" and self.links.addresses:
            self.stage.do("silence", node=node)
            return
        for victim in victims:
            if fault == "leave":
                victim.order("leave")
                continue
            os.kill(victim.pid, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)

    def restart(self, node: int) -> None:
        for rank in self.ranks_of(node):
            self.stage.do("restart", rank=rank)
        self._accept(self.case.ranks)

    def false_suspensions(self) -> int:
        """How often a rank that we left alone went down, by the rank that saw it do so most."""
        most: Counter[int] = Counter()
        for caller in self.ranks.values():
            most |= Counter(caller.do("seen_down"))
        return sum(count for rank, count in most.items() if rank not in self._failed)

    def _command(self, role: str, language: str) -> list[str]:
        program = [str(self.setup.build / "bin/overload_caller")]
        if language == "python":
            program = [sys.executable, "-B", str(Path(__file__).with_name("caller.py"))]
        return [*program, str(self.directory / "orders"), role]

    def _accept(self, count: int) -> list[Caller]:
        callers = [Caller(self._listener) for _ in range(count)]
        for caller in callers:
            self._links_to_callers.callback(caller.close)
            caller.greet(self.setup.library)
        return callers


@contextlib.contextmanager
def staged(case: Case, setup: Setup) -> Iterator[Job]:
    """A job that is yet to be launched. Nothing of it is left afterwards."""
    with contextlib.ExitStack() as stack:
        yield Job(case, setup, stack)
