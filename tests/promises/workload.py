"""What the ranks do. Each activity is one small step, and a mix gives each its weight."""

from __future__ import annotations

import itertools
import random
import threading
import time
from collections.abc import Callable

from client import Client, Fields
from record import (
    COUNTERS,
    LEDGER_KEYS,
    MIB,
    SHELF_BLOCKS,
    SHELF_BYTES,
    SIGNS,
    SLOW_BYTES,
    SLOW_KEYS,
    STOCK_BLOCK_BYTES,
    STOCK_BLOCKS,
)
from values import LABEL_BYTES, name_of

HOT_KEYS = 3
WARM_KEYS = 200
BLOCKS = 24


class Workload:
    def __init__(self, client: Client, seed: str) -> None:
        self.client = client
        self.seed = seed
        self.dice = random.Random(seed)
        self._fresh = itertools.count()
        self._buffer = bytearray()

    def run(self, mix: dict[str, float], rest: float, stop: threading.Event) -> None:
        activities: list[Callable[[], None]] = [getattr(self, name) for name in mix]
        while not stop.wait(self.dice.uniform(0, 2 * rest)):
            self.dice.choices(activities, list(mix.values()))[0]()

    def _small(self) -> int:
        # Around 32 KiB a value starts to travel another way.
        return self.dice.choices([0, 100, 3000, 32700, 32800], [30, 30, 5, 1, 1])[0]

    def _new_key(self, prefix: str) -> str:
        return f"{prefix}/{self.seed}/{next(self._fresh)}"

    def _read_and_change(self, key: str, size: int) -> None:
        read = self.client.call("get", key)
        if read["status"] == "ok" and self.dice.random() < 0.15:
            self.client.after("erase_if", key, read)
        elif read["status"] in ("ok", "none") and self.dice.random() < 0.7:
            self.client.after("put_if", key, read, size)

    def hot(self) -> None:
        key = f"hot/{self.dice.randrange(HOT_KEYS)}"
        if self.dice.random() < 0.2:
            self.client.put(key, self._small())
        else:
            self._read_and_change(key, self._small())

    def warm(self) -> None:
        key = f"warm/{self.dice.randrange(WARM_KEYS)}"
        draw = self.dice.random()
        if draw < 0.3:
            self.client.put(key, self._small())
        elif draw < 0.45:
            self.client.call("erase", key)
        else:
            self._read_and_change(key, self._small())

    def cold(self) -> None:
        """Written once, so that no later write can hide its loss."""
        self.client.put(self._new_key("cold"), self._small())

    def ledger(self) -> None:
        """Rewritten so seldom that a copy which misses one write stays wrong until it is read."""
        keys = [f"stock/1000/{index}" for index in self.dice.sample(range(LEDGER_KEYS), 10)]
        self.client.get_many(keys)
        self.client.put_many(keys, 1000)

    def churn(self) -> None:
        """Erases from the ledger, which a copy under way must not undo."""
        key = f"stock/1000/{self.dice.randrange(LEDGER_KEYS)}"
        self.client.call("erase", key)

    def race(self) -> None:
        """All ranks claim the task that the clock names."""
        self.client.after("put_if", f"race/{int(time.monotonic() * 20)}", {}, self._small())

    def count(self) -> None:
        key = f"count/{self.dice.randrange(COUNTERS)}"
        if self.dice.random() < 0.3:
            self.client.call("get", key)
        else:
            # Distinct amounts make it plain which of the unanswered adds took effect.
            amount = self.dice.randrange(1, 1 << 40)
            self.client.call("add", key, amount, amount=amount)

    def watch(self) -> None:
        key = self.dice.choice([f"hot/{self.dice.randrange(HOT_KEYS)}", "warm/0", "warm/1"])
        read = self.client.call("get", key)
        if read["status"] in ("ok", "none"):
            self.client.after("wait", key, read, timeout=self.dice.choice([0, 0.02, 0.1, 1.0]))

    def batch(self) -> None:
        keys = [f"warm/{index}" for index in self.dice.sample(range(WARM_KEYS), 12)]
        if self.dice.random() < 0.6:
            self.client.get_many(keys + ["hot/0"])
        else:
            keys = keys[:4] + [self._new_key("cold") for _ in range(12)]
            self.client.put_many(keys, 50, queued=self.dice.random() < 0.5)

    def scan(self) -> None:
        self.client.scan(self.dice.choice(["warm/1", "race/"]))

    def block(self) -> None:
        key = f"block/{self.dice.randrange(BLOCKS)}"
        size = self.dice.choices([MIB // 16, MIB, 3 * MIB, 8 * MIB], [4, 4, 2, 1])[0]
        draw = self.dice.random()
        if draw < 0.4:
            self.client.put(key, size)
        elif draw < 0.7:
            self._read_and_change(key, size)
        else:
            self._buffer = self._buffer or bytearray(9 * MIB)
            self.client.get_into(key, self._buffer)

    def _block_size(self, doublings: int) -> int:
        """From 64 KiB up. Half are a power of two exactly."""
        size = MIB // 16 << self.dice.randint(0, doublings)
        return size - LABEL_BYTES - self.dice.choice([0, self.dice.randrange(size // 2)])

    def any_block(self) -> None:
        """Of up to 64 MiB, under so few keys that readers and writers meet."""
        key = f"any/{self.dice.randrange(6)}"
        if self.dice.random() < 0.5:
            self.client.put(key, self._block_size(10))
        else:
            self._read_and_change(key, self._block_size(10))

    def once(self) -> None:
        """A block that is tried once, so that nothing hides it if it lands after its refusal."""
        key = self._new_key("once")
        if self.client.put(key, self._block_size(8))["status"] == "ok":
            self.client.call("get", key)
            self.client.call("erase", key)

    def _read_slowly(self, key: str) -> Fields:
        for _ in range(6):
            if (read := self.client.call("get", key))["status"] != "unavailable":
                break
        return read

    def slow_read(self) -> None:
        self._read_slowly(self.dice.choice(SLOW_KEYS))

    def slow_write(self) -> None:
        """Too large for one call. It is repeated, perhaps late or with one byte changed, or not."""
        is_new = self.dice.random() < 0.3
        key = self._new_key("upload") if is_new else self.dice.choice(SLOW_KEYS)
        value = bytearray(self.client.value(SLOW_BYTES))
        read = self._read_slowly(key) if self.dice.random() < 0.4 else {"status": "unread"}
        given = read.get("version", 0)
        for _ in range(8):
            if read["status"] in ("ok", "none"):
                ask = {"sent": name_of(bytes(value)), "given": given, "expected": read.get("seen")}
                answer = self.client.call("put_if", key, value, given, **ask)
            else:
                answer = self.client.call("put", key, value, sent=name_of(bytes(value)))
            if answer["status"] != "unavailable" or (draw := self.dice.random()) < 0.08:
                return
            if draw < 0.2:
                value[self.dice.randrange(LABEL_BYTES, len(value))] ^= 1
            elif draw < 0.3:
                time.sleep(self.dice.uniform(1, 3))

    def overtake(self) -> None:
        """Changes or looks at a key while an upload or a slow get of it is under way."""
        key = self.dice.choice(SLOW_KEYS)
        if (draw := self.dice.random()) < 0.1:
            self.client.put(key, self.dice.choice([0, SHELF_BYTES]))
        elif draw < 0.15:
            self.client.call("erase", key)
        else:
            self.client.scan("slow/")

    def shelf(self) -> None:
        """Blocks of one size that seldom change, so that a snapshot can share most."""
        key = f"stock/{SHELF_BYTES}/{self.dice.randrange(SHELF_BLOCKS)}"
        if (draw := self.dice.random()) < 0.3:
            self.client.call("erase", key)
        if 0.15 < draw < 0.8:
            self.client.put(key, self.dice.choice([SHELF_BYTES] * 5 + [100]))
        elif draw >= 0.8:
            self._read_and_change(key, SHELF_BYTES)

    def twins(self) -> None:
        """The same bytes under two new keys, so that one may be refused while the other moves."""
        value = self.client.value(self.dice.choice([0, 33_000, 70_000, 130_000, 140_000, MIB]))
        pairs = [(self._new_key("twin"), value) for _ in range(2)]
        asks = [{"op": "put", "key": key, "sent": name_of(value)} for key, _ in pairs]
        self.client.record(asks, lambda: self.client.store.put_many(pairs))

    def light(self) -> None:
        """Small enough for a round that passes from follower to follower."""
        key = f"light/{self.dice.randrange(40)}"
        if self.dice.random() < 0.2:
            self.client.put(self._new_key("cold"), 100)
        elif self.dice.random() < 0.6:
            self.client.call("get", key)
        else:
            self._read_and_change(key, 100)

    def middle(self) -> None:
        """Of 32 to 128 KiB. Half are within a byte of either end, where the path changes."""
        edge = self.dice.choice([MIB // 32, MIB // 8]) - LABEL_BYTES + self.dice.randint(-1, 1)
        size = self.dice.choice([edge, self.dice.randrange(MIB // 32, MIB // 8)])
        key = f"middle/{self.dice.randrange(self.dice.choice([HOT_KEYS, 10 * WARM_KEYS]))}"
        if self.dice.random() < 0.4:
            self.client.put(key, size)
        else:
            self._read_and_change(key, size)

    def torrent(self) -> None:
        keys = [f"torrent/{index}" for index in self.dice.sample(range(2000), 100)]
        self.client.put_many(keys, self.dice.choice([16_000, 100_000]))

    def hoard(self) -> None:
        """Only ever takes more memory."""
        self.client.put(self._new_key("hoard"), self.dice.choice([20_000, MIB // 4, MIB]))

    def lose(self) -> None:
        """A large put_if that is bound to fail, so its bytes are of no use to anyone."""
        key = f"taken/{self.dice.randrange(BLOCKS)}"
        self.client.after("put_if", key, {}, 4 * MIB)

    def _coded_size(self) -> int:
        """Values above 128 KiB are coded. A few are just too small, so that a key changes kind."""
        edge = MIB // 8 - LABEL_BYTES
        most = self.dice.choices([edge + 1, MIB // 2, 2 * MIB, 8 * MIB], [6, 30, 4, 0.5])[0]
        return self.dice.randint(edge, most)

    def _read_part(self, key: str) -> None:
        """It begins within 128 KiB of either end, so it has enough bytes to tell values apart."""
        offset = self.dice.choice([1, -1]) * self.dice.randrange(16, MIB // 8 - 16)
        self.client.get_range(key, offset, self.dice.choice([16, 3000, 70_000, MIB]))

    def state(self) -> None:
        """Every kind of call on coded blocks. Half go to a few keys, on which they race."""
        key = f"state/{self.dice.randrange(self.dice.choice([HOT_KEYS, 2 * BLOCKS]))}"
        draw = self.dice.random()
        if draw < 0.3:
            self.client.put(key, self._coded_size())
        elif draw < 0.35:
            self.client.call("erase", key)
        elif draw < 0.6:
            self._read_and_change(key, self._coded_size())
        elif draw < 0.8:
            self._read_part(key)
        else:
            self._buffer = self._buffer or bytearray(9 * MIB)
            self.client.get_into(key, self._buffer)

    def cold_block(self) -> None:
        self.client.put(self._new_key("cold"), self.dice.randrange(MIB // 8, MIB // 6))

    def old_block(self) -> None:
        """These are seldom written, so a write meets the rewrite that a failure has caused."""
        key = f"stock/{STOCK_BLOCK_BYTES}/{self.dice.randrange(STOCK_BLOCKS)}"
        draw = self.dice.random()
        if draw < 0.15:
            self._read_and_change(key, STOCK_BLOCK_BYTES)
        elif draw < 0.5:
            self._read_part(key)
        else:
            self.client.call("get", key)

    def glance(self) -> None:
        """Enough small gets at once that they walk."""
        self.client.get_many([f"sign/{index}" for index in self.dice.sample(range(SIGNS), 12)])

    def stare(self) -> None:
        """One key only, so that no call for another range holds the reader up."""
        self.client.get_many(["sign/0"] * 6)

    def flash(self) -> None:
        self.client.put("sign/0", 0)

    def sign(self) -> None:
        """Changes what `glance` reads. A few values are too large for a node's shared memory."""
        key = f"sign/{self.dice.randrange(SIGNS)}"
        size = self.dice.choices([0, 300, self.dice.randint(600, 620), MIB // 7], [60, 30, 4, 1])[0]
        if self.dice.random() < 0.6:
            self.client.put(key, size)
        else:
            self._read_and_change(key, size)
        self.client.call("get", key)
