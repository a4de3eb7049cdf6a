"""A put of a block that ended Unknown while some keepers were paused can never be settled, and that
rank can never again put or get an array under the key, though the job is SAFE again.

In the control nobody is paused.
"""

import random
import signal
import threading
import time

from lab import CONTROL, run, say

SIZE, THREADS, ROUNDS = 16, 24, 6


def write(store, number):
    import numpy

    import holdfast

    doubts = []
    end = time.monotonic() + 0.6

    def work(thread):
        key = f"k{number}/{thread}"
        while time.monotonic() < end:
            try:
                if thread % 2:
                    store.put(key, numpy.random.bytes(140_000))
                else:
                    store.put_array(key, numpy.random.random(17_500))
            except holdfast.Error as error:
                return doubts.append(
                    (
                        key,
                        error.ticket
                        if thread % 2 and isinstance(error, holdfast.Unknown)
                        else None,
                        thread % 2,
                    )
                )

    threads = [threading.Thread(target=work, args=(n,)) for n in range(THREADS)]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    return doubts


def still_stuck(store, doubts):
    import numpy

    import holdfast

    stuck = []

    def work(key, ticket, is_plain):
        for _ in range(5):
            try:
                if ticket:
                    store.settle(ticket)
                elif not is_plain:
                    store.put_array(key, numpy.zeros(4))
                return
            except (holdfast.Unknown, holdfast.Unavailable) as error:
                last = type(error).__name__
        stuck.append(f"{'settle' if ticket else 'put_array'} of {key}: {last}")

    threads = [threading.Thread(target=work, args=doubt) for doubt in doubts]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    return stuck


def case(lab):
    ranks = lab.launch(SIZE, domains=4, memory="256M")
    ranks[0]("import numpy")
    for number in range(ROUNDS):
        lab.until_safe(SIZE)
        victims = [] if CONTROL else random.Random(number).sample(range(1, SIZE), 7)
        ranks[0].start(write, number)
        time.sleep(0.3)
        for rank in victims:
            ranks[rank].process.send_signal(signal.SIGSTOP)
        time.sleep(4)
        for rank in victims:
            ranks[rank].process.send_signal(signal.SIGCONT)
        doubts = ranks[0].answer(60)
        lab.until_safe(SIZE)
        stuck = ranks[0](still_stuck, doubts)
        say("paused", victims, len(doubts), "puts failed; stuck:", stuck)
        if stuck:
            lab.until_safe(SIZE)
            return f"10 s after the job was SAFE again: {stuck}"
    return None


if __name__ == "__main__":
    run(case)
