"""A member of an ensemble: the arrays, checkpoints, barriers and ledgers that a rank uses."""

from __future__ import annotations

import importlib
import itertools
import random
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import holdfast
from client import Client, Fields
from record import MIB
from values import name_of

# Either side of the 8 MiB above which an array is stored in chunks.
ARRAY_SIZES = (100, 100_000, 8 * MIB - 100, 9 * MIB, 13 * MIB)


def _as_array(value: bytes) -> Any:
    return importlib.import_module("numpy").frombuffer(value, "u1")


class Member:
    def __init__(self, client: Client, stop: threading.Event) -> None:
        self.client = client
        self.store = client.store
        self.stop = stop
        self.dice = random.Random(client.label)

    def _insist(self, op: str, key: str, run: Callable[[], Fields | None], **ask: Any) -> Fields:
        """One call in the record, though it is repeated after each error, as the manual allows."""

        def repeat() -> list[Fields | None]:
            while True:
                try:
                    return [run()]
                except (holdfast.Unavailable, holdfast.Unknown):
                    time.sleep(0.001)

        return self.client.record([{"op": op, "key": key, **ask}], repeat)[0]

    def _put_array(self, key: str, value: bytes) -> Fields:
        self.store.put_array(key, _as_array(value))
        return {}

    def _get_array(self, key: str) -> Fields | None:
        array = self.store.get_array(key)
        return None if array is None else {"seen": name_of(array.tobytes())}

    def arrays(self, keys: list[str], written: list[str], sizes: int, rest: float) -> None:
        while not self.stop.wait(self.dice.uniform(0, 2 * rest)):
            if written and self.dice.random() < 0.5:
                key = self.dice.choice(written)
                value = self.client.value(self.dice.choice(ARRAY_SIZES[:sizes]))
                put = partial(self._put_array, key, value)
                self._insist("put_array", key, put, sent=name_of(value))
            else:
                key = self.dice.choice(keys)
                self._insist("get_array", key, partial(self._get_array, key))

    def barriers(self, count: int, prefix: str = "barrier") -> None:
        """A restarted rank begins at the first again, and so comes late to most."""

        def arrive(name: str) -> Fields:
            return {"ranks": self.store.barrier(name)}

        for name in (f"{prefix}/{index}" for index in range(count)):
            if self.store.rank in self._insist("barrier", name, partial(arrive, name))["ranks"]:
                time.sleep(self.dice.uniform(0, 0.05))

    def barrier_once(self, name: str, timeout: float) -> None:
        ask = {"op": "barrier", "key": name, "timeout": timeout}
        self.client.record([ask], lambda: [{"ranks": self.store.barrier(name, timeout)}])

    def tasks(self, name: str, count: int, lease: float) -> None:
        """Works until the ledger ends, and then reads some results."""
        opened: list[holdfast.Ledger] = []
        claims: list[holdfast.Claim] = []

        def open_ledger() -> None:
            opened.append(self.store.ledger(name, count, lease))

        def claim() -> Fields | None:
            claims[:] = itertools.islice(opened[0], 1)
            return {"number": claims[0].index} if claims else None

        def finish(value: bytes) -> Fields:
            return {"number": int(claims[0].finish(value))}

        def result(index: int) -> Fields | None:
            value = opened[0].result(index)
            return None if value is None else {"seen": name_of(value)}

        self._insist("ledger", name, open_ledger)
        while self._insist("claim", name, claim)["status"] == "ok":
            time.sleep(self.dice.choices([0.02, 2 * lease], [100, 1])[0])
            value = self.client.value(self.dice.choice([0, 0, 500, 200_000]))
            key = f"{name}/{claims[0].index}"
            self._insist("finish", key, partial(finish, value), sent=name_of(value))
        for index in range(count):
            self._insist("result", f"{name}/{index}", partial(result, index))

    def lone_model(self, name: str, is_member: bool) -> None:
        """Resumes a model of one part, and saves steps until it is stopped or replaced."""
        saved: list[holdfast.Checkpoints] = []

        def resume() -> Fields:
            saved[:] = saved or [self.store.checkpoints(name, keep=2)]
            step = saved[0].resume_member() if is_member else saved[0].resume_alone()
            part = None if step is None else saved[0].get(step, 0)
            return {"number": step or 0, "seen": None if part is None else name_of(part.tobytes())}

        def save(step: int, value: bytes) -> Fields:
            saved[0].put(step, 0, _as_array(value))
            return {}

        for step in itertools.count(self._insist("resume", name, resume).get("number", 0) + 1):
            value = self.client.value(self.dice.choice([100, 200_000]))
            ask = {"given": step, "sent": name_of(value)}
            answer = self._insist("save", name, partial(save, step, value), **ask)
            if answer["status"] != "ok" or self.stop.wait(self.dice.uniform(0, 0.2)):
                return

    def model(self, run: int, part: int, parts: int) -> None:
        """One part of a model, until another run takes over. Each part says which run put it."""
        saved: list[holdfast.Checkpoints] = []

        def resume() -> Fields:
            saved[:] = saved or [self.store.checkpoints("model", parts, keep=2)]
            return {"number": saved[0].resume(run) or 0}

        def latest() -> Fields:
            return {"number": saved[0].latest() or 0}

        def put(step: int) -> Fields:
            saved[0].put(step, part, _as_array(f"{run} {step} {part}".ljust(3000).encode()))
            return {}

        def read(step: int) -> Fields:
            """Part 0 is read again last, which shows if the step was replaced meanwhile."""
            arrays = [saved[0].get(step, each) for each in [*range(parts), 0]]
            texts = ["" if each is None else each.tobytes().decode().strip() for each in arrays]
            return {"keys": texts[:-1] if texts[0] == texts[-1] else []}

        # The step that a life resumes from is held to the promise of `latest`.
        first = self._insist("latest", "model", resume)["number"] + 1
        for step in itertools.count(first):
            ask = {"sent": f"{run} {step} {part}", "amount": parts}
            if self._insist("put_part", "model", partial(put, step), **ask)["status"] != "ok":
                return
            newest = self._insist("latest", "model", latest)["number"]
            self._insist("get_parts", "model", partial(read, newest), given=newest)
            if self.stop.wait(self.dice.uniform(0, 0.06)):
                return
