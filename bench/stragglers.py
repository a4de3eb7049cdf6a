#!/usr/bin/env python3
"""Slows one or two nodes of a real job under load, and measures what the other nodes' calls lose.

They put blocks at a steady rate, and make 400 small puts a second. A slow node must be out within
5 s, and stay out until it is mended. From then on the others must have 80% of their calm rate, and
under twice their calm p99. With the faults `half` and `none`, nobody may be suspended.
It needs root, iproute2 and nftables.
"""

from __future__ import annotations

import argparse
import contextlib
import itertools
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator

from overload.case import Case
from overload.job import Job, staged
from overload.script import exit_code_of, parser_for
from overload.stage import Setup
from overload.trial import Trial, sleep_until

NODES, COPIES, VICTIMS = 10, 5, (3, 6)
MTU = 9000
OUT_WITHIN = 5.0
HEALTHY = ("half", "none")
FAULTS = ("narrow", "delay", "loss", "stutter", "starved", *HEALTHY)


def run_in(namespace: str, command: str, text: str = "") -> None:
    words = ["nsenter", f"--net={namespace}", *command.split()]
    subprocess.run(words, input=text, text=True, check=True)


def shape(job: Job, node: int, gigabits: float) -> None:
    rate = gigabits * 1e9 / 8
    ends = (job.stage.namespace, f"port{node}"), (job.links.namespaces[node], "eth0")
    for namespace, device in ends:
        run_in(namespace, f"ip link set dev {device} mtu {MTU}")
        run_in(
            namespace,
            f"tc qdisc replace dev {device} root handle 1: tbf rate {rate:.0f}bps "
            f"burst {max(rate / 500, 80_000):.0f} limit {max(rate / 50, 160_000):.0f}",
        )


@contextlib.contextmanager
def narrowed(job: Job, node: int, gigabits: float, share: float) -> Iterator[None]:
    shape(job, node, gigabits * share)
    yield
    shape(job, node, gigabits)


@contextlib.contextmanager
def delayed(job: Job, node: int) -> Iterator[None]:
    to = f"to {job.links.addresses[node]}"
    rules = [f"iif port{n} {'' if n == node else to} table 100" for n in range(NODES)]
    run_in(job.stage.namespace, "ip -batch -", "".join(f"rule add {r}\n" for r in rules))
    yield
    run_in(job.stage.namespace, "ip -batch -", "".join(f"rule delete {r}\n" for r in rules))


@contextlib.contextmanager
def lossy(job: Job, node: int, percent: int) -> Iterator[None]:
    drop = f"{job.links.addresses[node]} numgen random mod 100 < {percent} drop"
    chain = f"type filter hook forward priority 0; ip saddr {drop}; ip daddr {drop};"
    run_in(job.stage.namespace, "nft -f -", f"table ip loss{node} {{ chain c {{ {chain} }}; }}\n")
    yield
    run_in(job.stage.namespace, f"nft delete table ip loss{node}")


@contextlib.contextmanager
def stopping(job: Job, node: int, stopped: float, running: float) -> Iterator[None]:
    over = threading.Event()

    def cycle() -> None:
        while not over.is_set():
            for number, lasting in (signal.SIGSTOP, stopped), (signal.SIGCONT, running):
                for rank in job.ranks_of(node):
                    os.kill(job.ranks[rank].pid, number)
                time.sleep(lasting)

    thread = threading.Thread(target=cycle)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def measure(job: Job, fault: str, gigabits: float, count: int, options: argparse.Namespace) -> bool:
    """Prints the figures of one run, and returns whether they meet the targets."""
    trial, nodes = Trial(job, keys=max(160 // (NODES * options.ranks), 1)), VICTIMS[:count]
    victims = sorted(rank for node in nodes for rank in job.ranks_of(node))
    others = [caller for caller in trial.callers if caller.rank not in victims]
    for node in range(NODES):
        shape(job, node, gigabits)
    job.stage.do("delay", microseconds=round(options.delay_ms * 1000))
    run_in(job.stage.namespace, f"ip link set dev delay mtu {MTU} txqueuelen 10000 up")
    run_in(job.stage.namespace, "ip route add default dev delay table 100")
    rate = options.load * gigabits * 1e9 / 8 * NODES / COPIES / job.case.size

    def rate_and_p99(seconds: float) -> tuple[float, float]:
        blocks = trial.open_loop(rate, others, seconds=seconds)
        small = trial.probe(seconds, others[:1])()
        return blocks().ok / seconds, small.p99

    def seen_down() -> list[int]:
        return sorted(others[0].do("seen_down"))

    rate_and_p99(4)  # The first touch of memory is slow.
    calm_rate, calm_p99 = rate_and_p99(options.seconds / 2)
    with contextlib.ExitStack() as faults:
        for node in nodes:
            faults.enter_context(
                {
                    "narrow": narrowed(job, node, gigabits, options.speed),
                    "delay": delayed(job, node),
                    "loss": lossy(job, node, options.loss),
                    "stutter": stopping(job, node, 0.1, 0.1),
                    "starved": stopping(job, node, 0.045, 0.005),
                    "half": narrowed(job, node, gigabits, 0.5),
                    "none": narrowed(job, node, gigabits, 1),
                }[fault]
            )
        began, out_after = time.monotonic(), None
        trial.open_loop(rate, others, seconds=OUT_WITHIN)
        trial.probe(OUT_WITHIN, others[:1])
        while out_after is None and time.monotonic() < began + OUT_WITHIN:
            time.sleep(0.05)
            if set(victims) <= set(seen_down()):
                out_after = time.monotonic() - began
        sleep_until(began + OUT_WITHIN)
        slow_rate, slow_p99 = rate_and_p99(options.seconds)
        down = seen_down()
    if fault in HEALTHY:
        is_met = not down
    else:
        is_met = out_after is not None and down == victims
        is_met &= slow_rate >= 0.8 * calm_rate and slow_p99 < 2 * calm_p99
    print(
        f"{'ok  ' if is_met else 'MISS'} {count} {fault}, {gigabits:g} Gbit/s:",
        f"out after {out_after:.1f} s;" if out_after else "not out in 5 s;",
        f"blocks a second {calm_rate:.0f} -> {slow_rate:.0f};",
        f"p99 {calm_p99 * 1000:.1f} -> {slow_p99 * 1000:.1f} ms;",
        f"suspensions of its ranks {sum(rank in victims for rank in down)},",
        f"of others {sum(rank not in victims for rank in down)}",
        flush=True,
    )
    return is_met


def arguments() -> argparse.Namespace:
    parser = parser_for(__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--gigabits", type=float, nargs="+", default=[0.4, 4], help="of each link")
    parser.add_argument("--slow-nodes", type=int, nargs="+", choices=[1, 2], default=[1, 2])
    parser.add_argument("--ranks", type=int, default=2, help="on each node")
    parser.add_argument(
        "--load", type=float, default=0.15, help="the share of a link that it fills"
    )
    parser.add_argument("--speed", type=float, default=0.1, help="of a narrow link, as a share")
    parser.add_argument("--delay-ms", type=float, default=30, help="each way")
    parser.add_argument("--loss", type=int, default=10, help="percent, each way")
    parser.add_argument("--seconds", type=float, default=20, help="measured once the node is out")
    return parser.parse_args()


def count_misses(options: argparse.Namespace, setup: Setup) -> int:
    misses = 0
    for gigabits, count, fault in itertools.product(
        options.gigabits, options.slow_nodes, options.faults
    ):
        size = max(round(gigabits * 250_000), 200_000)
        case = Case(
            "stragglers",
            link="1g",
            nodes=NODES,
            ranks=options.ranks,
            copies=COPIES,
            memory=2**30,
            size=size,
        )
        with staged(case, setup) as job:
            misses += not measure(job, fault, gigabits, count, options)
    return misses


if __name__ == "__main__":
    sys.exit(exit_code_of(count_misses, arguments()))
