"""Scenes in which all ranks, or all guests, store blocks at once beside small calls."""

from __future__ import annotations

import json
import subprocess
import sys
import time
from typing import Any

from recorded import BLOCK, OFFERED, OK, Keys

from . import plain_tcp
from .scene import Figures
from .stage import Stage

PATIENCE = 90  # Seconds for which a put of a burst is repeated.


def prepare(stage: Stage) -> dict[int, Any]:
    """Starts the job and its small calls, and gives each writer's keys."""
    plan, job = stage.plan, stage.job
    ranks = range(plan.nodes * plan.per_node)
    stage.begin(small=Keys(0, 50 * len(ranks), 64, 64))
    writers = job.living()[len(ranks) :] or ranks
    job.blocks = Keys(200_000, plan.blocks_each * len(writers), *plan.sizes)
    for rank in ranks if plan.small_rate else ():
        job.stream(rank, "offer", OFFERED, job.small, plan.small_rate, puts=0.2)
    time.sleep(3)
    return {
        writer: job.blocks._replace(first=200_000 + n * plan.blocks_each, count=plan.blocks_each)
        for n, writer in enumerate(writers)
    }


def size_of(keys: Any, key: int) -> int:
    """As in recorded.cpp."""
    place = (key * 0x9E3779B97F4A7C15 % 2**64 >> 11) / 2**53
    return int(keys.least * (keys.most / keys.least) ** place) & ~7


def on_plain_tcp(stage: Stage, shares: dict[int, Any]) -> float:
    """The bytes of those blocks that plain TCP carries a second, beside the same small calls."""
    job = stage.job
    sizes: list[list[int]] = [[] for _ in job.hosts]
    for writer, keys in shares.items():
        sizes[job.node_of[writer]] += [size_of(keys, keys.first + n) for n in range(keys.count)]
    addresses = [f"10.9.0.{node + 1}" for node in range(job.nodes)]
    nodes: list[Any] = []

    def next_step() -> list[str]:
        for node in nodes:
            print(file=node.stdin, flush=True)
        return [node.stdout.readline() for node in nodes]

    try:
        for number, host in enumerate(job.hosts):
            plan = plain_tcp.Plan(number, addresses, sizes[number], stage.data_rows, stage.rows)
            words = [sys.executable, "-BI", plain_tcp.__file__, json.dumps(plan._asdict())]
            pipe = subprocess.PIPE
            nodes.append(subprocess.Popen(host.prefix + words, stdin=pipe, stdout=pipe, text=True))
        assert {node.stdout.readline() for node in nodes} == {"listening\n"}
        assert set(next_step()) == {"connected\n"}
        began = time.monotonic()
        return sum(map(int, next_step())) / (time.monotonic() - began)
    finally:
        for node in nodes:
            node.kill()
            node.wait()
        time.sleep(2)  # For the small calls to recover.


def walk_all(stage: Stage, shares: dict[int, Any], puts: bool) -> tuple[float, list[Any]]:
    """Each writer calls on its keys in turn. Gives the start, and the tries that succeeded."""
    job, began = stage.job, stage.job.now()
    for writer, keys in shares.items():
        job.stream(writer, "walk", BLOCK, keys, puts=int(puts), patience=PATIENCE)
    assert set(job.ask(list(shares), "join")) == {"joined"}, "the burst did not end"
    return began, [call for call in job.calls(began) if call.kind == BLOCK and call.status == OK]


def burst(stage: Stage) -> Figures:
    """Each put is repeated until it succeeds. The time is that of the writers on healthy nodes."""
    job, shares = stage.job, prepare(stage)
    tcp = on_plain_tcp(stage, shares)
    for node in range(1, 1 + stage.plan.weak_nodes):
        job.shape(node, stage.plan.mbit / 10)
        job.hit.update(job.on([node]))
    before = stage.mark()
    began, stored = walk_all(stage, shares, puts=True)
    ended, sent, core_seconds = job.now(), job.sent() - before.sent, stage.core_seconds(before)
    job.stop()
    size = sum(call.size for call in stored)
    healthy = [call for call in stored if stage.is_healthy(call)]
    left = job.blocks.count - len(stored)
    seconds = (ended if left else max(call.ended for call in healthy) / 1e6) - began
    goodput = max(sum(call.size for call in healthy), 1) / seconds
    figures = {
        "burst_s": seconds,
        "goodput_mb_s": goodput / 1e6,
        "tcp_mb_s": tcp / 1e6,
        "time_over_tcp": tcp / goodput,
        "blocks_given_up": left,
        "sent_over_stored": sent / max(size, 1),
        "core_s_a_gb": core_seconds / max(size, 1) * 1e9,
        **stage.of_calls(began, ended),
        **stage.of_reactions(),
    }
    stage.read_back()
    return figures


def flood(stage: Stage) -> Figures:
    """Each thread puts one block after another, whatever became of the last."""
    job, shares = stage.job, prepare(stage)
    tcp = on_plain_tcp(stage, shares)
    before = stage.mark()
    for writer, keys in shares.items():
        for _ in range(stage.plan.threads):
            job.stream(writer, "ask", BLOCK, keys, puts=1)
    time.sleep(stage.plan.seconds)
    ended, sent = job.now(), job.sent() - before.sent
    job.stop()
    puts = [call for call in job.calls(before.at) if call.kind == BLOCK]
    size = sum(call.size for call in puts if call.status == OK and call.ended < ended * 1e6)
    goodput = size / (ended - before.at)
    figures = {
        "goodput_mb_s": goodput / 1e6,
        "tcp_mb_s": tcp / 1e6,
        "goodput_over_tcp": goodput / tcp,
        "sent_over_stored": sent / max(size, 1),
        **stage.of_calls(before.at, ended),
        **stage.of_reactions(),
    }
    del figures["block_stall_ms"]  # No put was repeated.
    stage.read_back()
    return figures


def cost(stage: Stage) -> Figures:
    job, shares = stage.job, prepare(stage)
    size = job.blocks.count * job.blocks.most
    neighbours = dict(zip(shares, [*shares.values()][1:] + [shares[0]]))
    empty = sum(rank.mib() for rank in job.procs)
    first, figures = job.now(), {}
    for step, keys in ("put", shares), ("overwrite", shares), ("get", neighbours):
        before = stage.mark()
        began, done = walk_all(stage, keys, puts=step != "get")
        assert len(done) == job.blocks.count, f"not every {step} succeeded"
        figures[f"{step}_core_s_a_gb"] = stage.core_seconds(before) / size * 1e9
        figures[f"{step}_mb_s"] = size / (max(call.ended for call in done) - began * 1e6)
    time.sleep(3)
    figures["memory_over_data"] = (sum(rank.mib() for rank in job.procs) - empty) * 2**20 / size
    job.stop()
    figures |= stage.of_calls(first, job.now()) | stage.of_reactions()
    stage.read_back()
    return figures
