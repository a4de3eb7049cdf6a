"""Two cut links at one node leave a range down for every rank for 7 to over 30 s, while `status`
suspends nobody. One cut takes about 1 s.
"""

# Needs: root.

import time

from lab import CONTROL, run, say


def puts(store, keys):
    return [
        k for k, r in zip(keys, store.put_many((k, b"v") for k in keys)) if isinstance(r, Exception)
    ]


def scenario(job):
    for attempt in range(4):
        job.dir = f"{job.root}/job{attempt}"
        ranks = job.launch(6, domains=2, wired=True)
        keys = [job.key_where("k", lambda holders, r=r: holders[0] == r) for r in range(6)]
        time.sleep(1)
        ips = "10.9.0.2" if CONTROL else "10.9.0.2,10.9.0.4"
        job.sh(
            4,
            "nft",
            "-f",
            "-",
            text=f"table ip cut {{ chain i {{ type filter hook input priority 0; ip saddr {{ {ips} }} drop; }}; "
            f"chain o {{ type filter hook output priority 0; ip daddr {{ {ips} }} drop; }}; }}\n",
        )
        began = time.monotonic()
        down = 0
        failed = []
        while time.monotonic() < began + (45 if failed else 10):
            start = time.monotonic()
            failed = ranks[0](puts, keys)  # Rank 0 has all its links.
            if failed:
                down += time.monotonic() - start
            else:
                time.sleep(0.2)
        say(f"try {attempt}: puts failed for {down:.1f} s")
        if down > 5:
            return f"a healthy rank's puts failed for {down:.0f} s"
        for rank in ranks:
            rank.kill()


if __name__ == "__main__":
    run(scenario)
