"""Among many waits, one misses a write beyond a cut link for many seconds."""

# Needs: root.


# Needs: root.

import os
import time

from lab import CONTROL, put, run, say

KEPT = []


def start_waits(store, count):
    from holdfast import Call

    KEPT.append(store.queue())
    if count:
        KEPT[0].submit([Call.wait(f"idle/{n}", 0, 600) for n in range(count)])


def wait(store, key, seconds):
    import holdfast

    try:
        return repr(store.wait(key, 0, seconds)), time.monotonic()
    except (holdfast.Error, TimeoutError) as error:
        return type(error).__name__, time.monotonic()


def scenario(job):
    ranks = job.launch(12, wired=True)
    key = job.key_where("flag", lambda holders: 11 not in holders)
    primary = job.holders(key)[0]
    ranks[11](start_waits, 0 if CONTROL else int(os.environ.get("WAITS", 5000)))
    time.sleep(1)
    ranks[11].start(wait, key, 12)
    time.sleep(0.5)
    ip = f"10.9.0.{primary + 1}"
    job.sh(
        11,
        "nft",
        "-f",
        "-",
        text=f"table ip f {{ chain i {{ type filter hook input priority 0; ip saddr {ip} drop; }}; chain o {{ type filter hook output priority 0; ip daddr {ip} drop; }}; }}\n",
    )
    assert ranks[primary](put, key, 1)[0] == "ok"
    written = time.monotonic()
    how, ended = ranks[11].answer()
    say(f"the wait ended {ended - written:.1f} s after the put, with {how}")
    if ended - written > 8:
        return f"the wait ended {ended - written:.1f} s after the put, with {how}"


if __name__ == "__main__":
    run(scenario)
