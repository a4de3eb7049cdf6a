"""Ranks keep the results of guests that are killed within a batch, or after one on another host.

With --control they close.
"""

# Needs: root.

import re
import sys
from pathlib import Path

from place import BUILD, CONTROL, until
from two_hosts import run

GUESTS = f"""
import os, sys, threading
sys.path.insert(0, {BUILD + "/python"!r})
import holdfast
calls = [holdfast.Call.put(f"k{{n}}", b"1") for n in range(3000)]
def write_on(guest):
    while not {CONTROL}:
        guest.batch(calls)
for _ in range(int(sys.argv[2])):
    if (child := os.fork()) == 0:
        guest = holdfast.attach(retry_for=60)
        guest.batch(calls)
        if sys.argv[1] == "within":
            (writer := threading.Thread(target=write_on, args=[guest])).start()
            writer.join(0.005)
        if {CONTROL}:
            guest.close()
        os.kill(os.getpid(), 9)
    os.waitpid(child, 0)
"""


def mib(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(r"VmRSS:\s*(\d+)", status)[1]) >> 10


def scenario(hosts):
    ranks = [hosts.serve(0, rank, 3, memory="4MiB") for rank in range(3)]
    until(lambda: hosts.tool(0, "put", "key", "value")[0] == 0, "a put")

    def play(host, when, guests):
        program = [sys.executable, "-Bc", GUESTS, when, str(guests)]
        assert hosts.start(host, program).wait(120) == 0

    play(0, "within", 20)  # The ranks' buffers grow to their size.
    faults = []
    for host, when in ((0, "within"), (1, "after")):
        before = [mib(rank) for rank in ranks]
        play(host, when, 150)
        growth = [mib(rank) - was for rank, was in zip(ranks, before)]
        print(result := f"guests on host {host}, killed {when} a batch, add {growth} MiB")
        faults += [result] * (min(growth) > 8)
    return "; ".join(faults)


run(scenario)
