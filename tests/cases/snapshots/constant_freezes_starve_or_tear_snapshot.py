"""A snapshot never ends, or is not one instant, while nearly always some node is frozen for 1 s.

One writer counts up through its keys in turn, half of them blocks, so at any one instant they fall
by at most one. The control freezes no node.
"""

import os
import random
import signal
import subprocess
import threading
import time

import compiled
import holdfast
from lab import CONTROL, MiB, put_surely, run, say
from place import HOLDFAST, check_answers, give_up
from slow_disk import SLOW_WRITES

NODES, LANES = 16, 64
FREEZE, GAP = 1.0, 0.9


def fill(store):
    for number in range(160):
        put_surely(store, f"ballast/{number}", bytes(MiB))


def count_up(store):
    def write(step):
        for lane in range(LANES):
            put_surely(store, f"lane/{lane}", (b"%d" % step).ljust(200_000 * (lane % 2)))
            time.sleep(0.005)

    write(0)
    threading.Thread(target=lambda: [write(n) for n in range(1, 10**6)], daemon=True).start()


def freeze_in_turn(ranks, over):
    random.Random(1).shuffle(ranks)
    while True:
        for rank in ranks:
            rank.process.send_signal(signal.SIGSTOP)
            threading.Timer(FREEZE, rank.process.send_signal, [signal.SIGCONT]).start()
            if over.wait(GAP):
                return


def save(job, name, seconds):
    """Gives the time that it took, or None."""
    began, path = time.monotonic(), f"{job.root}/{name}"
    try:
        subprocess.run([HOLDFAST, "snapshot", path], env=job.env(), timeout=seconds, check=True)
    except subprocess.TimeoutExpired:
        return None
    took = time.monotonic() - began
    with holdfast.open_snapshot(path) as saved:
        steps = [int(saved.get(f"lane/{lane}").value) for lane in range(LANES)]
    say(f"{name}: saved after {took:.1f} s, at steps {steps[0]} to {steps[-1]}")
    is_one_instant = steps == sorted(steps, reverse=True) and steps[0] - steps[-1] <= 1
    check_answers([] if is_one_instant else [f"the snapshot has the steps {steps}"])
    return took


def scenario(job):
    slow_writes = SLOW_WRITES.replace("size / 5", "size / 2")  # Each rank writes 2 MB/s.
    os.environ["LD_PRELOAD"] = compiled.library(job.root + "/slow_disk.so", slow_writes)
    ranks = job.launch(NODES, domains=8)
    ranks[0](fill)
    ranks[0](count_up)
    if not (calm := save(job, "calm", 60)):
        give_up("the calm save did not end")
    over = threading.Event()
    freezer = threading.Thread(target=freeze_in_turn, args=[ranks[1:], over], daemon=True)
    if not CONTROL:
        freezer.start()
    try:
        for number in range(3):
            if not save(job, f"noisy{number}", 3.5 * calm):
                return f"a save that takes {calm:.1f} s had not ended after {3.5 * calm:.0f} s"
    finally:
        over.set()


if __name__ == "__main__":
    run(scenario)
