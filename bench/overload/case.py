"""One scenario with all its settings, and how cases are written on a command line."""

from __future__ import annotations

import itertools
import re
from dataclasses import dataclass, fields, replace
from typing import Any

UNITS = {"": 1, "KB": 10**3, "MB": 10**6, "KiB": 2**10, "MiB": 2**20, "GiB": 2**30}
CHOICES = {
    "store": ("holdfast", "valkey"),
    "link": ("loopback", "10m", "100m", "1g", "20kpps"),
    "op": ("put", "get"),
    "callers": ("ranks", "guests"),
    "language": ("c", "python"),
    "fault": ("kill", "silent", "leave"),
}


@dataclass(frozen=True)
class Case:
    """README.md explains the settings. A scenario chooses those that are left at 0."""

    scenario: str
    store: str = "holdfast"
    link: str = "loopback"
    queue: int = 20
    round_trip: float = 0.0
    nodes: int = 8
    domains: int = 4
    ranks: int = 1
    copies: int = 0
    memory: int = 0
    cores: int = 0
    spinners: int = 0
    callers: str = "ranks"
    language: str = "c"
    op: str = "put"
    size: int = 16_000
    times: float = 0.0
    capacity: float = 0.0
    backlog: float = 0.0
    count: int = 0
    seconds: float = 0.0
    fault: str = "kill"

    @property
    def puts(self) -> bool:
        return self.op == "put"

    def __str__(self) -> str:
        usual = Case(self.scenario)
        changed = [f.name for f in fields(self) if getattr(self, f.name) != getattr(usual, f.name)]
        settings = (f"{name}={_text_of(getattr(self, name))}" for name in changed)
        return " ".join([self.scenario, *settings])


def _text_of(value: str | float) -> str:
    if isinstance(value, str):
        return value
    unit = next((u for u in ("MiB", "MB") if value and value % UNITS[u] == 0), "")
    return f"{value / UNITS[unit]:.10g}{unit}"


def _value_of(name: str, text: str) -> Any:
    if name not in [field.name for field in fields(Case)]:
        raise ValueError(f"there is no setting {name!r}")
    if name in CHOICES:
        if text not in CHOICES[name]:
            raise ValueError(f"{name} is one of {', '.join(CHOICES[name])}")
        return text
    number = re.fullmatch(rf"([0-9.]+)({'|'.join(UNITS)})", text)
    if number is None:
        raise ValueError(f"{name} takes a number, such as 2000 or 64MiB")
    return type(getattr(Case(""), name))(float(number[1]) * UNITS[number[2]])


def parse(line: str) -> list[Case]:
    """Reads "open link=100m,1g times=2,10" as every combination of the listed values."""
    scenario, *settings = line.split()
    choices = {}
    for setting in settings:
        name, _, texts = setting.partition("=")
        choices[name] = [_value_of(name, text) for text in texts.split(",")]
    return [
        replace(Case(scenario), **dict(zip(choices, values)))
        for values in itertools.product(*choices.values())
    ]
