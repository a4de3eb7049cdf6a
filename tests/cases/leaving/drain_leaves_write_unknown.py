"""With retry_for, the writes that a rank has under way when it is drained end Unknown at once, and
settle says only Closed. There is no fault in the job.

--control has the rank call leave instead.
"""

import collections
import threading
import time

from lab import CONTROL, run, say

ENDS, THREADS = [], []


def count_up(store):
    import holdfast

    def loop():
        while True:
            began = time.monotonic()
            try:
                store.add("count", 1)
                ENDS.append(("ok", 0))
            except holdfast.Unknown as error:
                took = time.monotonic() - began
                try:
                    settled = store.settle(error.ticket)
                except holdfast.Error as again:
                    settled = type(again).__name__
                return ENDS.append((f"Unknown, then {settled}", took))
            except holdfast.Error as error:
                return ENDS.append((type(error).__name__, 0))

    THREADS.extend(threading.Thread(target=loop) for _ in range(8))
    for thread in THREADS:
        thread.start()


def leave(store):
    store.leave()


def ends(store):
    for thread in THREADS:
        thread.join()
    return dict(collections.Counter(how for how, _ in ENDS)), max(took for _, took in ENDS)


def count(store):
    return store.add("count", 0)


def scenario(job):
    ranks = job.launch(8, retry_for=30)
    unknown = acknowledged = 0
    for n in range(4, 8):
        ranks[n](count_up)
        time.sleep(0.5)
        ranks[n](leave) if CONTROL else job.tool("drain", f"n{n}", "--force")
        results, took = ranks[n](ends)
        acknowledged += results["ok"]
        say(
            results,
            f"after at most {took:.3f} s; unacknowledged adds:",
            ranks[0](count) - acknowledged,
        )
        unknown += sum(number for how, number in results.items() if how == "Unknown, then Closed")
    if unknown:
        return f"{unknown} adds ended Unknown long before retry_for, and could not be settled"


if __name__ == "__main__":
    run(scenario)
