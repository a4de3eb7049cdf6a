"""What `holdfast top` costs a job on this machine, and how soon it names what is wrong.

Run it with PYTHONPATH=build/python. watching_bench has the cost of counting, and of a large job.
"""

from __future__ import annotations

import argparse
import contextlib
import ctypes
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import holdfast

HOLDFAST = str(Path(holdfast.__file__).resolve().parents[2] / "bin/holdfast")


@contextlib.contextmanager
def running(*words: str, **settings: object) -> Iterator[subprocess.Popen[str]]:
    variables = {f"HOLDFAST_{name}": str(value) for name, value in settings.items()}
    with subprocess.Popen(
        [HOLDFAST, *words], env={**os.environ, **variables}, stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def servers(nodes: int, per_node: int) -> Iterator[list[subprocess.Popen[str]]]:
    with contextlib.ExitStack() as stack:
        os.environ["HOLDFAST_DIR"] = stack.enter_context(tempfile.TemporaryDirectory())
        job = {"SIZE": nodes * per_node, "ADDRESS": "127.0.0.1", "LOG": "off", "MEMORY": "16MiB"}
        ranks = [
            stack.enter_context(running("serve", RANK=rank, NODE=f"node{rank // per_node}", **job))
            for rank in range(nodes * per_node)
        ]
        holdfast.attach(timeout=60).close()
        time.sleep(3)
        yield ranks


def busy_microseconds(ranks: list[subprocess.Popen[str]], seconds: float) -> float:
    """Of processor time, for a rank in a second."""

    def used_by(pid: int) -> float:
        clock = ctypes.c_int()
        ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock))
        return time.clock_gettime(clock.value)

    before = sum(used_by(rank.pid) for rank in ranks)
    time.sleep(seconds)
    return (sum(used_by(rank.pid) for rank in ranks) - before) * 1e6 / seconds / len(ranks)


def seconds_to_name(step: Callable[[], object], is_named: Callable[[Any], object]) -> float:
    over = threading.Event()

    def repeat() -> None:
        while not over.is_set():
            step()

    with running("top", "--json") as top:
        assert top.stdout
        top.stdout.readline()
        thread = threading.Thread(target=repeat)
        began = time.monotonic()
        thread.start()
        for line in top.stdout:
            if is_named(json.loads(line)["trouble"]) or time.monotonic() > began + 30:
                break
        took = time.monotonic() - began
        over.set()
        thread.join()
    return took


def one_round(nodes: int, per_node: int, seconds: float) -> None:
    with servers(nodes, per_node) as ranks, holdfast.attach(retry_for=30) as store:

        def stutter() -> None:
            for number, pause in ((signal.SIGSTOP, 0.06), (signal.SIGCONT, 0.003)):
                for rank in ranks[3 * per_node : 4 * per_node]:
                    rank.send_signal(number)
                time.sleep(pause)

        def fill() -> None:
            with contextlib.suppress(holdfast.Full):
                store.log("diagnostics").append(bytes(16384))

        busy = [busy_microseconds(ranks, seconds)]
        for interval in ("2", "0.05"):
            with running("top", "--interval", interval) as top:
                threading.Thread(target=top.communicate, daemon=True).start()
                busy.append(busy_microseconds(ranks, seconds))
        named = (
            seconds_to_name(stutter, lambda trouble: trouble["slow_nodes"] == ["node3"]),
            seconds_to_name(lambda: store.get("hot"), lambda trouble: trouble["hot_keys"]),
            seconds_to_name(fill, lambda trouble: trouble["full_nodes"]),
        )
    print(
        "us/s a rank: {:.0f} unwatched, {:.0f} under top, {:.0f} at 20 surveys/s;".format(*busy),
        "named after s: slow {:.1f}, hot {:.1f}, full {:.1f}".format(*named),
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--ranks-per-node", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--rounds", type=int, default=3)
    given = parser.parse_args()
    for _ in range(given.rounds):
        one_round(given.nodes, given.ranks_per_node, given.seconds)


if __name__ == "__main__":
    main()
