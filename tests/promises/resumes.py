"""Ties what a snapshot or a resumed job holds to the record of the job that was saved."""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import replace

from record import WRITES, Call

Items = dict[str, tuple[str, int]]


def written_keys(calls: Iterable[Call]) -> list[str]:
    return sorted({call.key for call in calls if call.op in WRITES})


def found_by(reads: Iterable[Call]) -> Items:
    return {read.key: (read.seen, read.version) for read in reads if read.seen is not None}


def as_reads(keys: Iterable[str], items: Items, save: Call) -> list[Call]:
    """Each key, present or not, must be as a get during the save could have found it."""
    absent = Call("loaded", "", save.begin, save.end, "none", save.key)
    return [
        replace(absent, key=key, status="ok", seen=items[key][0], version=items[key][1])
        if key in items
        else replace(absent, key=key)
        for key in sorted({*keys, *items})
    ]


def as_save(keys: Iterable[str], items: Items, name: str, begin: float, end: float) -> list[Call]:
    """For the old record: the items are one instant of it between these times."""
    save = Call("snapshot", name, begin, end, "ok")
    contents = Call("contents", name, end, end, "ok", items=items)
    return [save, contents, *as_reads(keys, items, save)]


def as_writes(items: Items) -> list[Call]:
    """For the new record: the writes with which it begins."""
    return [
        Call("add", key, 0, 0, "ok", amount=int(value), number=int(value))
        if key.startswith("count/")
        else Call("put", key, 0, 0, "ok", sent=value, version=version)
        for key, (value, version) in items.items()
    ]
