"""Rank 0 prints the seconds that COUNT calls of each kind take, on SIZE bytes, for costs.py."""

from __future__ import annotations

import itertools
import sys
import time
from collections.abc import Callable

import numpy

import holdfast

KEYS = [f"k{number}" for number in range(6)]
size, count = map(int, sys.argv[1:3])
is_guest = len(sys.argv) > 3
block = numpy.full(size, ord("x"), "i1")
fields = {"h": block, "note": b"calm"}
steps, last = itertools.count(len(KEYS) + count), 4 * (len(KEYS) + count) - 1

with holdfast.attach() if is_guest else holdfast.open() as store:
    saved = store.checkpoints("saved")
    ledger = store.ledger("tasks", 40_000_000, lease=600)
    log = store.log("log")
    inner = store.confined("c/")
    part, half = block[:100], block[: size // 2]
    record = block[:16384]
    calls: list[Callable[[int], object]] = [
        lambda number: store.barrier(str(number)),
        lambda number: store.put(KEYS[number % 6], block),
        lambda number: store.get_into(KEYS[number % 6], block),
        lambda number: store.get(KEYS[number % 6]),
        lambda number: store.put_array(KEYS[number % 6], block),
        lambda number: store.get_array(KEYS[number % 6], out=block),
        lambda number: saved.put(number, 0, block),
        lambda number: saved.get(len(KEYS) + count - 1, 0, out=block),
        lambda number: saved.latest(),
        lambda number: store.put_if(str(number), b"mine", 0),
        lambda number: store.add("count", 1),
        lambda number: next(ledger),
        lambda number: next(ledger).finish(b"done"),
        lambda number: saved.start_put(next(steps), 0, block),
        lambda number: saved.start_put_fields(next(steps), 0, fields),
        lambda number: saved.put_fields(next(steps), 0, fields),
        lambda number: saved.get_field(last, 0, "h", out=block),
        lambda number: saved.get_file(last, 0, "restart", "h"),
        lambda number: saved.get_field(last, 0, "note"),
        lambda number: saved.field_names(last, 0),
        lambda number: saved.parts_of(last),
        lambda number: saved.put_file(next(steps), 0, "restart"),
        lambda number: list(ledger.results(count + 6, count + 12)),
        lambda number: log.append(record),
        lambda number: list(log.read(0, 6)),
        lambda number: log.trim(number + 1),
        lambda number: store.get_array(KEYS[number % 6], slice(50, 150), out=part),
        lambda number: store.stat(KEYS[number % 6]),
        lambda number: store.confined("c/"),
        lambda number: inner.put(KEYS[number % 6], block),
        lambda number: inner.get_range(KEYS[number % 6], 50, 100),
        lambda number: inner.get_range_into(KEYS[number % 6], 50, half),
        lambda number: inner.wait_version(KEYS[number % 6]),
    ]
    starts = calls[13:15]
    is_timed = is_guest or store.rank == 0
    for call in calls[int(is_guest) :] if is_timed else calls[:1]:
        for number in range(len(KEYS)):
            call(number)
        saved.wait()
        start, is_start = time.perf_counter(), call in starts
        for number in range(len(KEYS), len(KEYS) + count):
            call(number)
            if is_start:
                started = time.perf_counter()
                saved.wait()
                start += time.perf_counter() - started
        if is_timed:
            print(time.perf_counter() - start)
