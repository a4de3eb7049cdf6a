"""A large put_array of a new key succeeds and stores nothing, if a firewall rejects its rank's
connections for some seconds just before the commit.

Threads of one rank each put a large array on an absent key of their own, read it back and erase it.
The rank's connections are rejected for 7.5 s, so the job takes it for dead, and then it returns. With
--control its packets are dropped instead, so it is only suspended. With --checkpoints each thread
saves steps with keep=1 instead, and is left with a whole step that cannot be read, and no other.
"""

# Needs: root.

import sys
import threading
import time

from lab import CONTROL, run, say, timed

lost = []


def churn(store, saves_steps):
    import numpy

    field = numpy.ones((8 << 20) + 1, "u1")

    def work(key):
        while True:
            version = store.put_array(key, field)
            if store.get_array(key, numpy.s_[:1]) is None:
                lost.append((key, version))
            store.erase_array(key)

    def save(name):
        saved = store.checkpoints(name, keep=1)
        saved.resume(1)
        for step in range(1, 10**9):
            saved.put(step, 0, field)
            if (how := timed(saved.get, step, 0, numpy.s_[:1])[0]) == "Lost":
                return lost.append((name, step, how, saved.latest(), saved.get(step - 1, 0)))

    for n in range(32):
        threading.Thread(
            target=save if saves_steps else work, args=(f"field{n}",), daemon=True
        ).start()


def losses(store):
    return lost, threading.active_count() - 1


def scenario(job):
    ranks = job.launch(6, domains=3, wired=True, copies=3, memory="2GiB", retry_for=60)
    writer = 5
    assert ranks[writer](churn, "--checkpoints" in sys.argv) is None
    fate = "drop" if CONTROL else "meta l4proto tcp reject with tcp reset"
    chain = f'type filter hook input priority 0; iifname "eth0" {fate};'
    for attempt in range(1, 3):
        time.sleep(1)
        job.hosts[writer].nft(f"table ip wall {{ chain input {{ {chain} }}; }}\n")
        time.sleep(7.5)
        job.hosts[writer].nft("flush ruleset\n")
        time.sleep(2)
        say(got := ranks[writer](losses))
        if got[0]:
            return f"at firewall {attempt}, a put succeeded and left no array: {got[0]}"


if __name__ == "__main__":
    run(scenario)
