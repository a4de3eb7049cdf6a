"""Changes one answer in the record of a real run. The checks must then reject it."""

from __future__ import annotations

import random
from collections.abc import Callable, Iterator
from dataclasses import replace

import checks
from meaning import by_key
from record import WRITES, Call, Record

# A call, and what is put in its place.
Swaps = Iterator[tuple[Call, Call]]
Keys = dict[str, list[Call]]


def _made_stale(keys: Keys, op: str) -> Swaps:
    """It finds a value that an acknowledged put had replaced before it began."""
    for calls in keys.values():
        puts = [call for call in calls if call.op == "put" and call.status == "ok"]
        if len(puts) > 1 and (old := puts[0]).end < (new := puts[-1]).begin:
            for read in calls:
                if read.op == op and read.status == "ok" and read.begin > new.end:
                    yield read, replace(read, seen=old.sent, version=old.version)


def stale_read(keys: Keys, _: Record) -> Swaps:
    return _made_stale(keys, "get")


def stale_restore(keys: Keys, _: Record) -> Swaps:
    return _made_stale(keys, "loaded")


def lost_write(keys: Keys, _: Record) -> Swaps:
    for calls in keys.values():
        writes = [call for call in calls if call.op in WRITES]
        if [(write.op, write.status) for write in writes] == [("put", "ok")]:
            for read in calls:
                if read.op == "get" and read.status == "ok" and read.begin > writes[0].end:
                    yield read, replace(read, status="none", seen=None, version=0)


def two_winners(keys: Keys, _: Record) -> Swaps:
    for key, calls in keys.items():
        if key.startswith("race/") and any(c.sent and c.status == "ok" for c in calls):
            for loser in (call for call in calls if call.status == "conflict"):
                yield loser, replace(loser, status="ok", version=loser.version + 1)


def late_call(_: Keys, record: Record) -> Swaps:
    calm = {p.name for p in record.processes if not p.pauses and p.exit_code == 0}
    for call in record.calls if not record.retry_for else ():
        if call.op == "get" and call.process in calm:
            yield call, replace(call, end=call.begin + checks.CALL_SECONDS + 0.001)


def wrong_resume(_: Keys, record: Record) -> Swaps:
    """A member that had saved more gets its first save."""
    saves = [call for call in record.calls if call.op == "save" and call.status == "ok"]
    for resume in (call for call in record.calls if call.op == "resume" and call.number > 2):
        for save in saves:
            if (save.key, save.given) == (resume.key, 1):
                yield resume, replace(resume, number=save.given, seen=save.sent)


ALL: dict[str, tuple[Callable[[Keys, Record], Swaps], str]] = {
    "a stale read": (stale_read, "linearizable"),
    "a lost write": (lost_write, "saved"),
    "two winners": (two_winners, "one_winner"),
    "a late call": (late_call, "prompt"),
    "a stale key after a resume": (stale_restore, "linearizable"),
    "a wrong step after a resume": (wrong_resume, "ensembles"),
}


def verdicts(record: Record, dice: random.Random) -> Iterator[tuple[str, bool]]:
    """Whether each forgery that fits this record is caught, where the true answer passes."""
    keys = by_key(record.calls)
    for name, (forge, check) in ALL.items():
        if swaps := list(forge(keys, record)):
            true, false = dice.choice(swaps)
            # Only the key's calls are checked again, which is quick.
            others = [call for call in keys.get(true.key) or record.calls if call.key == true.key]
            others = [call for call in others if call != true]
            passes = [
                not any(checks.ALL[check](checks.Checks(replace(record, calls=[*others, call]))))
                for call in (true, false)
            ]
            if passes[0]:
                yield name, not passes[1]
