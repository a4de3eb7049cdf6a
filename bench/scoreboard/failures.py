"""Scenes in which nodes freeze, slow down or die under a steady load."""

from __future__ import annotations

import functools
import random
import signal
import time
from collections import deque
from collections.abc import Callable

from recorded import BLOCK, CONFLICT, FILL, OFFERED, SMALL, Keys
from uplinks import free_uplinks, give_uplinks, limit_uplinks

from .scene import MIB, Figures
from .stage import Mark, Stage

VICTIM = 3  # A node, or a chassis.
QUIET_BYTES_A_SECOND = 1.5e6
LONGEST_SETTLING = 150


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.monotonic()))


def settle(stage: Stage, since: Mark, usual: float) -> tuple[float, float]:
    """Waits until the job is safe and quiet. Gives the bytes sent beyond the load's and the `usual`
    ones of each second, and the seconds until it fell quiet."""
    job, began = stage.job, stage.job.now()
    samples: deque[tuple[float, float]] = deque(maxlen=round(stage.plan.settling / 2) + 1)
    while True:
        now = job.now()
        samples.append((now, stage.sent_beyond_blocks(since) - usual * (now - since.at)))
        (then, earlier), extra = samples[0], samples[-1][1]
        is_quiet = extra - earlier < QUIET_BYTES_A_SECOND * (now - then)
        if len(samples) == samples.maxlen and is_quiet and job.status()["verdict"] == "safe":
            return extra, then - began
        assert now < began + LONGEST_SETTLING, f"repair has not ended, after {extra:.0f} bytes"
        sleep_until(now + 2)


def under_load(fault: Callable[[Stage], None]) -> Callable[[Stage], Figures]:
    """The scene in which `fault` strikes, and which then lasts for the rest of its seconds."""

    @functools.wraps(fault)
    def scene(stage: Stage) -> Figures:
        plan, job = stage.plan, stage.job
        stage.begin()
        job.load(plan.small_rate, plan.block_rate)
        time.sleep(2)
        calm = stage.mark()
        time.sleep(plan.settling / 2 or 1)
        usual = stage.sent_beyond_blocks(calm) / (job.now() - calm.at)

        before = stage.mark()
        fault(stage)
        sleep_until(before.at + plan.seconds)
        ended, core_seconds = job.now(), stage.core_seconds(before)
        figures: Figures = {}
        if plan.settling:
            extra, figures["quiet_after_s"] = settle(stage, before, usual)
            figures["extra_mb"] = extra / 1e6
            ended = job.now()
        job.stop()
        if not plan.block_rate:
            calls = sum(c.kind == SMALL and c.began < ended * 1e6 for c in job.calls(before.at))
            figures["core_us_a_call"] = core_seconds / calls * 1e6
        # A call that began just before the fault may be the one that waits longest.
        figures = stage.of_calls(before.at - 0.1, ended) | figures | stage.of_reactions()
        stage.read_back()
        return figures

    return scene


@under_load
def calm(stage: Stage) -> None:
    pass


@under_load
def killed_node(stage: Stage) -> None:
    stage.job.kill([VICTIM])


@under_load
def silent_node(stage: Stage) -> None:
    stage.job.power_off([VICTIM])


@under_load
def silent_chassis(stage: Stage) -> None:
    stage.job.power_off(stage.job.domain(VICTIM))


def freeze(stage: Stage, freezes: list[tuple[float, int, float]]) -> None:
    """Each is a start in seconds from now, a node and a length. A node's own do not overlap."""
    job, began, stopped_at = stage.job, stage.job.now(), {}
    events = [(at, node, signal.SIGSTOP) for at, node, _ in freezes]
    events += [(at + length, node, signal.SIGCONT) for at, node, length in freezes]
    for at, node, number in sorted(events):
        sleep_until(began + at)
        if number == signal.SIGSTOP:
            stopped_at[node] = job.now()
        job.signal([node], number)
        if number == signal.SIGCONT:
            stage.frozen[node].append((stopped_at[node], job.now()))


@under_load
def single_freezes(stage: Stage) -> None:
    """One node at a time, with 0.6 s between two."""
    dice, freezes, at = random.Random(stage.seed), [], 0.0
    while at < stage.plan.seconds - 1:
        length = 0.05 * 10 ** dice.random()
        freezes.append((at, dice.randrange(stage.plan.nodes), length))
        at += length + 0.6
    freeze(stage, freezes)


@under_load
def random_freezes(stage: Stage) -> None:
    dice, freezes = random.Random(stage.seed), []
    for node in range(stage.plan.nodes):
        at = 0.0
        while (at := at + dice.expovariate(1 / 10)) < stage.plan.seconds:
            length = dice.uniform(0.05, 0.5)
            freezes.append((at, node, length))
            at += length
    freeze(stage, freezes)


def strike_victim(stage: Stage) -> None:
    stage.job.hit.update(stage.job.on([VICTIM]))


def stop_in_turns(stage: Stage, stopped: float, period: float) -> None:
    strike_victim(stage)
    freeze(stage, [(n * period, VICTIM, stopped) for n in range(int(stage.plan.seconds / period))])


@under_load
def stutter(stage: Stage) -> None:
    stop_in_turns(stage, 0.17, 0.5)


@under_load
def slow_node(stage: Stage) -> None:
    stop_in_turns(stage, 0.05, 0.06)


@under_load
def slow_link(stage: Stage) -> None:
    strike_victim(stage)
    stage.job.shape(VICTIM, stage.plan.mbit / 10)
    time.sleep(stage.plan.seconds)
    stage.job.shape(VICTIM, stage.plan.mbit)


@under_load
def lossy_link(stage: Stage) -> None:
    strike_victim(stage)
    stage.job.lose(VICTIM, 10)
    time.sleep(stage.plan.seconds)
    stage.job.lose(VICTIM, 0)


@under_load
def flapping_node(stage: Stage) -> None:
    strike_victim(stage)
    job, began = stage.job, stage.job.now()
    for second in range(0, int(stage.plan.seconds), 4):
        sleep_until(began + second)
        job.plug([VICTIM], "nomaster")
        time.sleep(1)
        job.mend([VICTIM])


def chassis_restart(stage: Stage) -> Figures:
    """The job makes no calls, so all its bytes are repair's."""
    job = stage.job
    stage.begin()
    chassis, before = job.domain(VICTIM), stage.mark()
    lost = sum(job.held[f"n{node}"]["used_bytes"] for node in chassis)
    job.kill(chassis)
    repair, repaired_after = settle(stage, before, usual=0)
    assert job.opened(job.restart(chassis)), "the chassis did not restart"
    both, returned_after = settle(stage, before, usual=0)
    job.stop()
    figures = {
        "lost_mb": lost / 1e6,
        "sent_over_lost": repair / lost,
        "sent_over_lost_with_restart": both / lost,
        "quiet_after_s": repaired_after,
        "quiet_after_restart_s": returned_after,
        **stage.of_reactions(),
    }
    stage.read_back()
    return figures


def rolling_loss(stage: Stage) -> Figures:
    """This is beyond the promises, so keys that give errors afterwards are counted."""
    plan, job = stage.plan, stage.job
    stage.begin()
    job.load(plan.small_rate, plan.block_rate)
    before = stage.mark()
    nodes = (1, 6, 11, 4, plan.nodes - 1 if plan.nodes > 12 else 9)
    for turn, node in enumerate(nodes):
        sleep_until(before.at + turn * plan.seconds / len(nodes))
        job.power_off([node])
    time.sleep(10)
    job.stop()
    figures = stage.of_calls(before.at, job.now()) | stage.of_reactions()
    figures["extra_mb"] = (job.sent() - before.sent) / 1e6
    small, blocks = stage.unread_keys(patience=3)
    return {"blocks_lost_share": blocks / job.blocks.count, "small_keys_lost": small, **figures}


def chassis_return(stage: Stage) -> Figures:
    """Each chassis has an uplink of 6,000 packets a second, with a queue of 0.3 s."""
    plan, job = stage.plan, stage.job
    size = plan.nodes * plan.per_node
    stage.begin(small=Keys(0, 100 * size, 64, 64))
    give_uplinks(job)
    job.blocks, job.walkers = Keys(700_000, 6 * size, MIB // 16, MIB), 24
    assert not job.walk(FILL, job.blocks, puts=1), "the store could not be filled"
    limit_uplinks(job, 6000, 300)
    for rank in job.living():
        job.stream(rank, "offer", OFFERED, job.small, plan.small_rate, puts=0.2)
        job.stream(rank, "ask", SMALL, job.small, 0.5, puts=0.5, patience=60)
        job.stream(rank, "ask", BLOCK, job.blocks, plan.block_rate, puts=0.5, patience=60)
    time.sleep(7)
    job.hit.update(job.on(job.domain(1)))
    job.switch.ip("link set down1 nomaster")
    time.sleep(plan.seconds)
    back, seconds = job.now(), max(round(plan.seconds * 0.75), 5)
    job.switch.ip("link set down1 master hub")
    time.sleep(seconds)
    job.stop()

    offered = [c for c in job.calls(back) if c.kind == OFFERED and stage.is_healthy(c)]
    shares = []
    for second in range(seconds - 4):
        served = [c.said <= CONFLICT for c in offered if 0 <= c.began / 1e6 - back - second < 5]
        shares.append(sum(served) / len(served))
    figures = {"served_in_worst_5_s": min(shares), **stage.of_calls(back, back + seconds)}
    figures |= stage.of_reactions()
    free_uplinks(job)
    stage.read_back()
    return figures
