"""caller.cpp's counterpart for the Python package. Of its orders it knows the blocking batches."""

from __future__ import annotations

import hashlib
import json
import os
import socket
import sys
import threading
import time
from collections import Counter
from typing import Any

import holdfast
from holdfast import Call


def value_of(key: str, size: int) -> bytes:
    # A period that is prime shows pieces that have changed places.
    pattern = hashlib.shake_128(key.encode()).digest(251)
    return (pattern * (size // len(pattern) + 1))[:size]


def ending_of(result: Any, call: Call, value: bytes, puts: bool) -> str:
    if isinstance(result, holdfast.Error):
        return type(result).__name__.lower()
    if result is None:
        return "cancelled" if call.op == holdfast.calls.SETTLE else "wrong"
    return "ok" if puts or result.value == value else "wrong"


def run_batches(store: holdfast.Store, keys: list[tuple[str, bytes]], order: Any) -> Any:
    puts, end = order["puts"], time.monotonic() + order["seconds"]
    usual = [Call.put(name, value) if puts else Call.get(name) for name, value in keys]
    endings: Counter[str] = Counter()
    left: list[tuple[int, Call]] = []
    begun, longest = 0, 0.0
    while True:
        fresh = range(begun, min(begun + order["depth"] - len(left), order["count"]))
        begun += len(fresh)
        batch = left + [(index % len(keys), usual[index % len(keys)]) for index in fresh]
        calls = [call for _, call in batch]
        started = time.monotonic()
        results = store.batch(calls)
        ended = time.monotonic()
        longest = max(longest, ended - started)
        left = []
        for (key, call), result in zip(batch, results):
            ending = ending_of(result, call, keys[key][1], puts)
            endings[ending] += 1
            if ending == "unknown":
                settling = call.op == holdfast.calls.SETTLE
                left.append((key, call if settling else Call.settle(result.ticket)))
            elif ending not in ("ok", "wrong"):
                left.append((key, usual[key]))
        if ended >= end or (not left and begun == order["count"]):
            return {"endings": endings, "longest": longest, "ended": ended}


def run_once(store: holdfast.Store, order: Any) -> Any:
    """Each thread makes its batches one after the other. Nothing is repeated."""
    values = {size: value_of(str(size), size) for size in order["sizes"]}
    endings: Counter[str] = Counter()
    times: list[float] = []
    lock = threading.Lock()

    def work(thread: int) -> None:
        for batch in range(order["batches"]):
            prefix = f"{order['keys']}/{thread}/{batch}"
            named = [(f"{prefix}/{n}", values[size]) for n, size in enumerate(order["sizes"])]
            calls = [Call.put(*pair) if order["puts"] else Call.get(pair[0]) for pair in named]
            started = time.monotonic()
            if len(calls) > 1:
                results = store.batch(calls)
            else:
                try:
                    results = [store.put(*named[0]) if order["puts"] else store.get(named[0][0])]
                except holdfast.Error as error:
                    results = [error]
            took = time.monotonic() - started
            with lock:
                times.append(took)
                for call, result, (_, value) in zip(calls, results, named):
                    absent = result is None and not order["puts"]
                    endings[
                        "absent" if absent else ending_of(result, call, value, order["puts"])
                    ] += 1

    threads = [threading.Thread(target=work, args=(n,)) for n in range(order["threads"])]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return {"endings": endings, "times": times}


def watch(store: holdfast.Store, seen_down: list[int]) -> None:
    before: set[int] = set()
    while True:
        down = set(store.down_ranks())
        seen_down += down - before
        before = down
        time.sleep(0.01)


def main(path: str, role: str) -> None:
    link = socket.socket(socket.AF_UNIX)
    link.connect(path)
    store = holdfast.open() if role == "rank" else holdfast.attach()
    seen_down: list[int] = []
    if role == "rank":
        threading.Thread(target=watch, args=(store, seen_down), daemon=True).start()

    def send(**message: Any) -> None:
        link.sendall(json.dumps(message).encode() + b"\n")

    send(rank=store.rank, pid=os.getpid(), library=holdfast.__file__)
    keys = {}
    for order in map(json.loads, link.makefile()):
        if order["do"] == "keys":
            keys[order["keys"]] = [(name, value_of(name, order["size"])) for name in order["names"]]
            send(id=order["id"], answer={"endings": {}})
        elif order["do"] == "batches":
            send(id=order["id"], answer=run_batches(store, keys[order["keys"]], order))
        elif order["do"] == "once":
            send(id=order["id"], answer=run_once(store, order))
        elif order["do"] == "seen_down":
            send(id=order["id"], answer=seen_down)
        else:
            send(error=f"a Python caller has no order {order['do']!r}")
    os._exit(0)  # An orderly exit would wait to hand the rank's copies over.


if __name__ == "__main__":
    main(*sys.argv[1:])
