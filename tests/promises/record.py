"""What every client sent and got back, and what was done to the job meanwhile."""

from __future__ import annotations

import json
import math
from dataclasses import dataclass, field
from pathlib import Path

NEVER = math.inf
MIB = 1 << 20
LEDGER_KEYS = 6000
COUNTERS = 4
STOCK_BLOCKS = 160
STOCK_BLOCK_BYTES = 300_000
SIGNS = 60
SLOW_KEYS = ["slow/0", "slow/1"]
SLOW_BYTES = 12 * MIB
SHELF_BLOCKS = 240
SHELF_BYTES = 140_000
WRITES = ("put", "put_if", "erase", "erase_if", "add")
READS = ("get", "get_into", "get_range", "wait", "loaded")


@dataclass
class Call:
    """One call. Times are seconds of CLOCK_MONOTONIC, which all processes of a machine share.

    A value is recorded as its name: the unique label at its start, its size and its CRC.
    """

    op: str
    key: str = ""
    begin: float = 0.0
    end: float = NEVER
    # "open" until it returns. Then "ok", "none" (None or False), or the error's name in lower case.
    status: str = "open"
    process: str = ""
    id: int = 0
    phase: str = "load"
    sent: str | None = None
    # The version passed to put_if, erase_if or wait, and the value that the caller saw with it.
    given: int = 0
    expected: str | None = None
    # What an add adds, or how many bytes a get_range asks for.
    amount: int = 0
    offset: int = 0
    timeout: float = 0.0
    # For a settle, the id of the write that it asks about.
    about: int = 0
    seen: str | None = None
    version: int = 0
    # What an add or a settle returned.
    number: int = 0
    keys: list[str] = field(default_factory=list)
    ranks: list[int] = field(default_factory=list)
    # The value and the version of each key in a snapshot.
    items: dict[str, tuple[str, int]] = field(default_factory=dict)
    message: str = ""


@dataclass
class Process:
    """One life of a rank, or of a guest, whose rank is below 0."""

    name: str
    rank: int
    killed_at: float = NEVER
    pauses: list[tuple[float, float]] = field(default_factory=list)
    # While it was away, its rank was started again or the job closed.
    left_behind: bool = False
    # For a member of `holdfast launch`, when its next start had resumed.
    replaced_at: float = NEVER
    exit_code: int | None = None
    ordered_exit_code: int = 0
    stdout_bytes: int = 0
    memory_at_open: int = 0
    memory_peak: int = 0


@dataclass
class Record:
    calls: list[Call] = field(default_factory=list)
    processes: list[Process] = field(default_factory=list)
    # The moments from which every key must be usable again within 30 s.
    blows: list[float] = field(default_factory=list)
    # False if the job was hurt beyond the promises, and so may refuse for ever.
    must_recover: bool = True
    # True if so many were killed that any key may have lost every holder.
    may_lose: bool = False
    # The keys whose holders were all killed, and which were then reset.
    lost: set[str] = field(default_factory=set)
    memory_budget: int = 0
    retry_for: float = 0.0


def load_calls(path: Path) -> list[Call]:
    """Reads one process's file, in which a call's second line adds to its first."""
    calls: dict[int, Call] = {}
    with path.open() as lines:
        for line in lines:
            if not line.endswith("\n"):
                break  # SIGKILL cut the line short.
            fields = json.loads(line)
            if "op" in fields:
                calls[fields["id"]] = Call(process=path.stem, **fields)
            else:
                vars(calls[fields["id"]]).update(fields)
    return list(calls.values())
