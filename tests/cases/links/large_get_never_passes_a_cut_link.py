"""While one link is cut, the ranks at its ends cannot read each other's values of 32 KiB or
more, however long they try.
"""

# Needs: root.

import itertools
import os
import subprocess
import sys
import time

if not os.environ.get("IN_OWN_NETWORK"):
    done = subprocess.run(
        ["unshare", "-n", sys.executable, "-B", *sys.argv],
        env=dict(os.environ, IN_OWN_NETWORK=os.readlink("/proc/self/ns/net")),
    )
    sys.exit(done.returncode)
from job import run


def scenario(job):
    assert os.readlink("/proc/self/ns/net") != os.environ["IN_OWN_NETWORK"]
    subprocess.run("ip link set lo up", shell=True, check=True)
    ranks = job.launch(
        8, lambda r: {"address": f"127.0.0.{r + 1}", "domain": f"c{r % 4}", "log": "off"}
    )
    value = bytes((16 if "--control" in sys.argv else 64) << 10)
    holders = job.holders("state")
    primary = holders[0]
    reader = (
        next(r for r in range(8) if r not in holders) if "--strangers" in sys.argv else holders[1]
    )
    other = next(r for r in range(8) if r not in (primary, reader))
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input="table ip t { chain c { type filter hook input priority 0\n"
        + f"ip saddr 127.0.0.{primary + 1} ip daddr 127.0.0.{reader + 1} drop\nip saddr 127.0.0.{reader + 1} ip daddr 127.0.0.{primary + 1} drop\n}}\n}}\n",
    )

    def write_for(seconds):
        until = time.time() + seconds
        while time.time() < until:
            for i in range(32):
                ranks[other]("put", f"load/{i}", b"1")

    write_for(5)
    down = ranks[other]("down_ranks")
    if primary in down:
        primary, reader = reader, primary
    large, small = itertools.islice(
        (k for k in (f"state/{i}" for i in range(300)) if job.holders(k)[0] == primary), 2
    )
    assert isinstance(ranks[other]("put", large, value), int) and isinstance(
        ranks[other]("put", small, b"1"), int
    )
    counts = {
        "large get": [0, 0],
        "small get": [0, 0],
        "large put": [0, 0],
        "another rank's large get": [0, 0],
    }

    def note(what, worked):
        counts[what][0] += worked
        counts[what][1] += 1

    until = time.time() + 40
    while time.time() < until:
        write_for(0.1)
        note("large get", ranks[reader]("get", large)[0] == value)
        note("small get", ranks[reader]("get", small)[0] == b"1")
        note("large put", isinstance(ranks[reader]("put", large, value), int))
        note("another rank's large get", ranks[other]("get", large)[0] == value)
    print(
        f"rank {reader} is cut from rank {primary}; suspended: {down}; succeeded:",
        ", ".join(f"{what} {a} of {b}" for what, (a, b) in counts.items()),
    )
    print("status:", job.tool("status")[1].splitlines()[0])
    if counts["large get"][0] == 0 and counts["small get"][0] > 0:
        return "in 40 s, no large get passed the cut"


run(scenario)
