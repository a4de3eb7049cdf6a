"""Gives orders to stage.cpp, which owns the network and the processes of one run."""

from __future__ import annotations

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any


class RunFailed(Exception):
    """The run could not be carried to its end."""


class NoNamespaces(RunFailed):
    """This machine does not let us make a network."""


@dataclass(frozen=True)
class Setup:
    """What a run may use."""

    build: Path  # Has the benchmark's own programs.
    library: Path  # The build that is measured.
    cores: list[int]
    valkey: str = "valkey-server"
    log: bool = False  # Whether to show the job's events.


class Stage:
    def __init__(self, setup: Setup, cores: list[int]) -> None:
        self.on_its_cores = ["taskset", "-c", ",".join(map(str, cores))]
        self._process = subprocess.Popen(
            [*self.on_its_cores, setup.build / "bin/overload_stage"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.namespace = f"/proc/{self._process.pid}/ns/net"
        self.devices = Path(f"/proc/{self._process.pid}/net/dev")

    def do(self, verb: str, **arguments: Any) -> Any:
        assert self._process.stdin and self._process.stdout
        print(json.dumps({"do": verb, **arguments}), file=self._process.stdin, flush=True)
        if not (line := self._process.stdout.readline()):
            raise RunFailed(f"the stage could not {verb}")
        return json.loads(line)

    def start(self, node: int, command: list[str], environment: dict[str, str]) -> None:
        self.do("start", node=node, command=command, environment=environment)

    def close(self) -> None:
        self._process.communicate()
