"""A program that submits and collects by turns gets the result of a wait of 1.5 s after about 3 s,
if the queue's other calls are held up.

--control submits gets in place of the waits.
"""

import time

from lab import CONTROL, MiB, run, say


def by_turns(store, key, gets):
    """The longest time from a submit to its result."""
    from holdfast import Call

    for _ in range(2):
        store.put_async(key, bytes(2 * MiB))
    queue, began, longest = store.queue(), {}, 0
    time.sleep(0.1)
    for turn in range(6):
        now = time.monotonic()
        first = Call.get(key) if gets else Call.wait("absent", 0, 1.5)
        calls = [first] if turn % 3 == 0 else [Call.put(key, bytes(2 * MiB))] * 8
        began.update(dict.fromkeys(queue.submit(calls), now))
        for tag, _ in queue.collect(1.3 if turn % 3 == 0 else 0.01):
            longest = max(longest, time.monotonic() - began.pop(tag))
    while began:
        for tag, _ in queue.collect():
            longest = max(longest, time.monotonic() - began.pop(tag))
    return round(longest, 2)


def scenario(job):
    ranks = job.launch(4, memory="16MiB")
    for rank in ranks[1:]:
        rank.pause()
    longest = ranks[0](by_turns, "k", CONTROL)
    say("the latest result came after", longest, "s")
    if longest > 2.2:
        return f"a result came {longest} s after its submit"


if __name__ == "__main__":
    run(scenario)
