"""One rank. It takes orders as JSON lines on stdin, and answers each on a pipe of its own."""

from __future__ import annotations

import contextlib
import ctypes
import itertools
import json
import os
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable, Sequence, Sized
from functools import partial
from pathlib import Path

import holdfast
from careless import Careless, lock_memory
from client import Client, Fields
from member import Member
from values import name_of
from workload import Workload

SET_PARENT_DEATH_SIGNAL = 1


def insist(
    keys: Sequence[str], seconds: float, run: Callable[[Sequence[str]], list[Fields]]
) -> None:
    """Repeats `run` on the keys for which it failed, until none is left or the time is up."""
    deadline = time.monotonic() + seconds
    while keys and time.monotonic() < deadline:
        left: list[str] = []
        for start in range(0, len(keys), 2000):
            part = keys[start : start + 2000]
            answers = run(part)
            left += [k for k, a in zip(part, answers) if a["status"] not in ("ok", "none")]
        keys = left
        time.sleep(0.02 if keys else 0)


class Rank:
    def __init__(self, client: Client) -> None:
        self.client = client
        self._stop = threading.Event()
        self._threads: list[threading.Thread] = []
        self._loads = 0

    def _spawn(self, target: Callable[..., object], *arguments: object) -> None:
        self._threads.append(threading.Thread(target=target, args=arguments, daemon=True))
        self._threads[-1].start()

    def _keep_settling(self) -> None:
        while not self._stop.is_set():
            self.client.settle_one(0.1)

    def load(self, mix: dict[str, float], threads: int, rest: float) -> None:
        self._stop.clear()
        self._spawn(self._keep_settling)
        for _ in range(threads):
            self._loads += 1
            workload = Workload(self.client, f"{self.client.label}.{self._loads}")
            self._spawn(workload.run, mix, rest, self._stop)

    def rest(self, seconds: float) -> None:
        """Stops the load, and settles what can be settled in that time."""
        self._stop.set()
        while self._threads:
            self._threads.pop().join()
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline and self.client.settle_one(0):
            pass

    def write(self, keys: list[str], size: int, seconds: float) -> None:
        insist(keys, seconds, lambda part: self.client.put_many(part, size))

    def put_each(self, keys: list[str], size: int) -> None:
        for key in keys:
            self.client.put(key, size)

    def read(self, keys: list[str], seconds: float) -> None:
        insist(keys, seconds, self.client.get_many)

    def erase(self, keys: list[str]) -> None:
        for key in keys:
            self.client.call("erase", key)

    def claim(self, keys: list[str]) -> None:
        """Writes only where there is nothing, in one batch."""
        values = [self.client.value(0) for _ in keys]
        asks = [{"op": "put_if", "key": k, "sent": name_of(v)} for k, v in zip(keys, values)]
        calls = [holdfast.Call.put_if(key, value, 0) for key, value in zip(keys, values)]
        self.client.record(asks, lambda: self.client.store.batch(calls))

    def burst(self, keys: list[str], size: int) -> None:
        self.client.put_many(keys, size)
        self.client.get_many(keys)

    def wait_in_vain(self) -> None:
        """A wait with the default timeout, so the caller has not asked for more than 2 s."""
        self.client.call("wait", "never/written", timeout=2)

    def start_waiting(self, keys: list[str]) -> None:
        for key in keys:
            self._spawn(self.client.after, "wait", key, {}, 0, 60)

    def flood(self, keys: int, size: int, op: str = "flood") -> None:
        """One batch of puts and one of gets, too many to record singly. Only their time counts."""
        store, value = self.client.store, bytes(size)
        pairs = [(f"flood/{index}", value) for index in range(keys)]
        names = [key for key, _ in pairs]
        # The results outlive the calls, since freeing them takes time too.
        kept: list[object] = []

        def run(batch: Callable[[], object]) -> list[bool]:
            kept.append(batch())
            return [True]

        self.client.record([{"op": op}], lambda: run(lambda: store.put_many(pairs)))
        self.client.record([{"op": op}], lambda: run(lambda: store.get_many(names)))

    def fill_queues(self, count: int, size: int) -> None:
        """Keeps very many gets in flight. Only the time of each step counts."""
        queues = [self.client.store.queue() for _ in range(count)]
        calls = [holdfast.Call.get(f"flood/{index}") for index in range(size)]

        def timed(op: str, step: Callable[[], Sized]) -> int:
            return int(self.client.record([{"op": op}], lambda: [len(step())])[0]["number"])

        for queue in queues:
            timed("submit", partial(queue.submit, calls))
        for queue in queues:
            while timed("collect", queue.collect):
                pass

    def stream(self, size: int, seconds: float) -> None:
        """Submits and collects by turns, and times each call from its submit to its collection."""
        queue, value = self.client.store.queue(), bytes(size)
        submitted: dict[int, float] = {}
        deadline = time.monotonic() + seconds
        for turn in itertools.count():
            if (began := time.monotonic()) < deadline:
                keys = [f"flood/{(turn + index) % 8}" for index in range(turn % 3 + 1)]
                tags = queue.submit([holdfast.Call.put(key, value) for key in keys])
                submitted.update(dict.fromkeys(tags, began))
            elif not submitted:
                return
            while finished := queue.collect(timeout=0):
                for tag, _ in finished:
                    self.client.note_time("queued", submitted.pop(tag), time.monotonic())
            time.sleep(0.01)

    def write_behind(self, gets: int, keys: list[str]) -> None:
        """Starts very many gets, and then waits for a few puts."""
        queue = self.client.store.queue()
        queue.submit(holdfast.Call.get(f"flood/{index}") for index in range(gets))
        self.client.put_many(keys, 0)

    def erase_prefix(self, prefix: str) -> None:
        store = self.client.store
        ask = {"op": "erase_prefix", "key": prefix}
        self.client.record([ask], lambda: [store.erase_prefix(prefix).wait(60)])

    def phase(self, name: str) -> None:
        self.client.phase = name

    def survey(self) -> None:
        self.client.scan("")
        store = self.client.store
        self.client.record([{"op": "down_ranks"}], lambda: [{"ranks": store.down_ranks()}])

    def snapshot(self, path: str) -> None:
        store, ask = self.client.store, {"op": "snapshot", "key": path}
        self.client.record([ask], lambda: [store.snapshot(path).wait(60)])

    def contents(self, path: str) -> None:
        def run() -> list[Fields]:
            saved = holdfast.open_snapshot(path)
            found = ((key, saved.get(key)) for key in saved.scan(""))
            return [{"items": {key: (name_of(it.view), it.version) for key, it in found if it}}]

        self.client.record([{"op": "contents", "key": path}], run)

    def act(self, role: str, wait: bool = False, **arguments: object) -> None:
        """Plays a part in an ensemble, beside the load."""
        play = partial(getattr(Member(self.client, self._stop), role), **arguments)
        play() if wait else self._spawn(play)

    def be_careless(self, rest: float, seconds: float, locked: bool) -> None:
        """One thread goes on until the load stops, and this one for so many seconds."""
        if locked:
            lock_memory()
        label = self.client.label
        self._spawn(Careless(self.client, f"{label}.thread").run, rest, self._stop)
        Careless(self.client, label).run_with_signals(rest, seconds)

    def exit(self, code: int) -> None:
        sys.exit(code)

    def give_up_closing(self) -> None:
        with contextlib.suppress(holdfast.Timeout):
            self.client.store.close(0.05)

    def leave(self) -> None:
        def run() -> list[bool]:
            self.client.store.leave()
            return [True]

        self.client.record([{"op": "leave"}], run)

    def close(self, seconds: float = 50) -> None:
        def run() -> list[bool]:
            self.client.store.close(seconds)
            return [True]

        self.client.record([{"op": "close"}], run)


def crash(error: threading.ExceptHookArgs) -> None:
    """An error in a load thread must not pass for a quiet rank."""
    traceback.print_exception(error.exc_type, error.exc_value, error.exc_traceback)
    os._exit(os.EX_SOFTWARE)


def main() -> None:
    # Even a stopped rank must not outlive the scenario.
    ctypes.CDLL(None).prctl(SET_PARENT_DEATH_SIGNAL, signal.SIGKILL)
    path, label, answers = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])
    threading.excepthook = crash
    is_guest = "HOLDFAST_RANK" not in os.environ
    store = holdfast.attach(timeout=60) if is_guest else holdfast.open(timeout=60)
    rank = Rank(Client(store, path, label))
    os.write(answers, b".")
    for line in sys.stdin:
        order, arguments = json.loads(line)
        getattr(rank, order)(**arguments)
        os.write(answers, b".")
    rank.client.store.leave()


if __name__ == "__main__":
    main()
