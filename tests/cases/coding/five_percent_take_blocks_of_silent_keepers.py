"""Blocks that were put beside silent and slow keepers are lost when 5% of the nodes die.

A burst rewrites blocks of one crew, under a load of small calls. Three of its keepers are paused,
and two have slow links. Then 5% of the job's nodes die, all of that crew: in one trial just after
the burst, and in the next just after the paused keepers are back. Every block must be read back.
The dead restart between trials.

Whenever `status` says SAFE, its chance of loss must be under 1 in 1,000, and the keepers must hold
the fragments which that takes. `--nodes 100 --rounds 10` is the large form.

The control pauses and slows no keeper.
"""

# Needs: root.

import argparse
import collections
import ctypes
import itertools
import math
import random
import signal
import threading
import time

from job import opened
from lab import CONTROL, run, say, timed
from place import until

WRITERS, KEYS_EACH, CALLERS = 6, 4, 2
SIZES = 140_000, 600_000, 1_500_000, 4_200_000
MOST_CHANCE = 0.001


def value(key, number, turn):
    return random.Random(f"{key}/{turn}").randbytes(1000) * (SIZES[number] // 1000)


def write(store, keys, turn):
    for number, key in enumerate(keys):
        store.put(key, value(key, number, turn))


def misread(store, keys, turn):
    import holdfast

    def flaw(number, key):
        try:
            return None if store.get(key).value == value(key, number, turn) else "wrong"
        except holdfast.Error as error:
            return type(error).__name__

    return [(key, how) for number, key in enumerate(keys) if (how := flaw(number, key))]


def keep_calling(store):
    def call():
        for number in itertools.count():
            timed(store.put, f"small/{number % 1000}", b"x")
            time.sleep(0.01)

    threading.Thread(target=call, daemon=True).start()


def keys_of(crew, nodes):
    """A crew keeps the blocks of its own ranks' ranges."""
    digest = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    digest.restype = ctypes.c_uint64
    names = (b"block/%d" % number for number in itertools.count())
    return (name.decode() for name in names if digest(name, len(name)) % nodes in crew)


def chance_of_hits(nodes, size, least):
    dead = math.ceil(nodes / 20)
    ways = (math.comb(dead, n) * math.comb(nodes - dead, size - n) for n in range(least, size + 1))
    return sum(ways) / math.comb(nodes, size)


def false_safety(job, status, keys, nodes, crew):
    """Compares a SAFE status with the heads, and with what the keepers say that they hold."""
    chance = status["survives"]["five_percent_loss_chance"]
    if chance >= MOST_CHANCE:
        return f"status says SAFE, with odds of {chance:.2%}"
    margin = next(m for m in itertools.count() if chance_of_hits(nodes, len(crew), m + 1) <= chance)
    heads = [head for key in keys if (head := job.locate(key).get("fragments"))]
    rows = [sum(k["state"] in ("up", "unconfirmed") for k in head["keepers"]) for head in heads]
    needed = [max(head["up"], head["needed"] + margin) for head in heads]
    held = job.status()["blocks"]["fragments"]
    say(f"SAFE with odds of {chance:.2g}: that takes {sum(needed)} fragments, and {held} are held")
    if held < sum(needed) or any(have < need for have, need in zip(rows, needed)):
        return (
            f"status says SAFE with odds of {chance:.2g}, but the keepers lack fragments for that"
        )
    return None


def pick_victims(dice, candidates, holder_sets, count):
    """No more than two holders of a key, as this is about fragments."""
    while True:
        victims = set(dice.sample(candidates, count))
        if all(len(victims & holders) <= 2 for holders in holder_sets):
            return sorted(victims)


def await_return(observer, ranks, rounds):
    """Slow keepers may be suspended too, and stay so while their links are slow.

    The manual keeps a node that drops out again and again away for up to 80 s.
    """
    seconds = 60 if rounds == 1 else 85
    until(lambda: not set(ranks) & set(observer("store.down_ranks()")), "the return", seconds)


def scenario(job):
    parser = argparse.ArgumentParser()
    parser.add_argument("--nodes", type=int, default=48)
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    options, _ = parser.parse_known_args()
    nodes, dice = options.nodes, random.Random(options.seed)
    ranks = job.launch(nodes, domains=nodes // 4, wired=True, memory="256MiB", retry_for=60)
    assert ranks[0](write, ["probe"], 0) is None
    crew = sorted(keeper["rank"] for keeper in job.locate("probe")["fragments"]["keepers"])
    assert ranks[0]("erase", "probe") is True
    others = [ranks[rank] for rank in range(nodes) if rank not in crew]
    names = keys_of(crew, nodes)
    shares = [(writer, list(itertools.islice(names, KEYS_EACH))) for writer in others[:WRITERS]]
    keys = [key for _, share in shares for key in share]
    for caller in others[-CALLERS:]:
        assert caller(keep_calling) is None

    def everywhere(action, turn):
        for writer, share in shares:
            writer.start(action, share, turn)
        return [writer.answer() for writer, _ in shares]

    def safe_status():
        status = job.status()
        return status if status["verdict"] == "safe" and status["ranks"]["up"] == nodes else None

    tally = collections.Counter()
    for turn, moment in enumerate(["burst", "return"] * options.rounds):
        holder_sets = [set(job.holders(key)) for key in keys]
        victims = pick_victims(dice, crew, holder_sets, math.ceil(nodes / 20))
        spared = [rank for rank in crew if rank not in victims]
        silent = [] if CONTROL else pick_victims(dice, spared, holder_sets, 3)
        slow = [] if CONTROL else dice.sample([rank for rank in spared if rank not in silent], 2)
        for rank in slow:
            job.shape(rank, 20)
        for rank in silent:
            ranks[rank].pause()
        assert (ends := everywhere(write, turn)) == [None] * WRITERS, ends

        def wake(sleepers=silent):
            for rank in sleepers:
                ranks[rank].resume()

        if moment == "return":
            wake()
            await_return(others[0], silent, options.rounds)
        for end_it in signal.SIGSTOP, signal.SIGKILL:  # So they die at one instant.
            for rank in victims:
                ranks[rank].process.send_signal(end_it)
        if moment == "burst":
            wake()
        for rank in slow:
            job.shape(rank, None)
        if flaws := sum(everywhere(misread, turn), []):
            return f"5% died just after the {moment}, and {len(flaws)} blocks were not read: {flaws[:3]}"
        tally[moment] += 1

        for rank in victims:
            ranks[rank].kill()
            ranks[rank] = job.spawn(rank)
        opened([ranks[rank] for rank in victims])
        if flaw := false_safety(job, until(safe_status, "SAFE", 120), keys, nodes, crew):
            return flaw
    say(f"all {len(keys)} blocks were read back after each kill:", dict(tally))
    return None


if __name__ == "__main__":
    run(scenario)
