"""One node loses its links to three of four others. The council suspends the healthy ends, and
keys stay unavailable to everyone for as long as the cuts last.
"""

# Needs: root.

import time

from lab import CONTROL, run, say


def puts(store, keys):
    return [
        k for k, r in zip(keys, store.put_many((k, b"v") for k in keys)) if isinstance(r, Exception)
    ]


def cut(job, node, peers):
    ips = ",".join(f"10.9.0.{peer + 1}" for peer in peers)
    job.sh(
        node,
        "nft",
        "-f",
        "-",
        text=f"table ip cut {{ chain i {{ type filter hook input priority 0; ip saddr {{ {ips} }} drop; }}; "
        f"chain o {{ type filter hook output priority 0; ip daddr {{ {ips} }} drop; }}; }}\n",
    )


def scenario(job):
    for attempt in range(6):
        job.dir = f"{job.root}/job{attempt}"
        ranks = job.launch(5, wired=True)
        keys = [job.key_where("k", lambda holders: holders[0] == 4)]
        time.sleep(1.5)
        cut(job, 4, (0, 1, 2, 3) if CONTROL else (0, 2, 3))
        began = time.monotonic()
        good = 0
        while time.monotonic() < began + 35 and good < 10:
            good = 0 if ranks[1](puts, keys) else good + 1
            time.sleep(0.2)
        say(
            f"try {attempt}: puts",
            "work" if good else "still fail",
            f"after {time.monotonic() - began:.0f} s",
        )
        if not good:
            print(job.tool("status"))
            print(job.tool("locate", keys[0]))
            ranks[4].kill()
            time.sleep(4)
            say("after killing the bad node, failed puts:", ranks[1](puts, keys))
            return "a healthy rank cannot write a key 35 s after one other node lost three links"
        for rank in ranks:
            rank.kill()


if __name__ == "__main__":
    run(scenario)
