"""One cut link that holds up no write stops the council from ever refilling a seat: deaths that
are each fully repaired add up, and the job stops.
"""

# Needs: root.

import sys
import time

from lab import CONTROL, run, say


def leave(store):
    store.leave()
    return "left"


def puts(store):
    return sum(
        isinstance(r, Exception) for r in store.put_many((f"k{i}", b"v") for i in range(300))
    )


def scenario(job):
    ranks = job.launch(24, wired=True)
    ids = {}
    for n in range(300):
        ids.update({h["rank"]: h["id"] for h in job.locate(f"k{n}")["holders"]})
        if len(ids) == 24:
            break
    seats = sorted(ids, key=ids.get)[:9]  # The nine ranks closest to ID 0.
    first, other = seats[0], seats[8]
    assert ranks[other](puts) == 0
    time.sleep(2)
    if not CONTROL:
        ip = f"10.9.0.{other + 1}"
        job.sh(
            first,
            "nft",
            "-f",
            "-",
            text=f"table ip cut {{ chain i {{ type filter hook input priority 0; ip saddr {ip} drop; }}; "
            f"chain o {{ type filter hook output priority 0; ip daddr {ip} drop; }}; }}\n",
        )
        say(f"cut the link between ranks {first} and {other}")
    caller = ranks[max(ids, key=ids.get)]
    if "--leave" in sys.argv:
        ranks[seats[5]].start(leave)
        got = ranks[seats[5]].answer(40)
        say("leave:", got, job.status()["verdict"])
        return got != "left" and "leave has not returned after 40 s"
    for victim in (seats[4], seats[5], seats[6], seats[7], seats[3]):
        ranks[victim].kill()
        time.sleep(1.5)
        for _ in range(5):
            status = job.status()
            failed = caller(puts)
            if status["verdict"] == "safe" and not failed:
                break
        say(
            f"killed rank {victim}: {status['verdict']}, council {status['council']}, {failed} of 300 puts fail"
        )
    if not failed:
        return None
    time.sleep(20)
    failed = caller(puts)
    print(job.tool("status"))
    return (
        failed
        and f"{failed} of 300 puts still fail over 30 s after one death in a job that was safe"
    )


if __name__ == "__main__":
    run(scenario)
