"""A chassis that dies and restarts makes the job send 26 times the bytes that it held.

The fault was that a block which lacked two keepers was gathered, coded afresh and scattered whole,
and again when the keepers were back. Whole copies send about the lost bytes.

The job makes no calls, so all bytes are repair's. The control keeps four whole copies. Needs root.
"""

# Needs: root.

import time

from recorded import CONTROL, option, run, say


def until_quiet(job):
    """Gives the bytes that were sent until the job was SAFE, and had been quiet for 12 s."""
    began = busy = job.now()
    first = last = job.sent()
    while job.now() < busy + 12 or job.status()["verdict"] != "safe":
        assert job.now() < began + 200, "repair does not end"
        time.sleep(1)
        if job.sent() - last > 3e6:
            busy = job.now()
        last = job.sent()
    say(f"sent {(last - first) / 1e6:.0f} MB in {busy - began:.0f} s")
    return last - first


def scenario(job):
    job.begin(nodes=32, per_node=1, domains=8, data_mib=400, **({"copies": 4} if CONTROL else {}))
    chassis, first = job.domain(3), job.sent()
    lost = sum(job.held[f"n{node}"]["used_bytes"] for node in chassis)
    job.kill(chassis)
    until_quiet(job)
    repair = (job.sent() - first) / lost
    assert job.opened(job.restart(chassis))
    until_quiet(job)
    both = (job.sent() - first) / lost
    text = f"for {lost / 1e6:.0f} MB lost, repair sent {repair:.1f} times that, and {both:.1f} times with the restart"
    say(text, f"({job.repaired() / 1e6:.0f} MB by its own count)")
    assert job.audit() == [0, 0]
    return both > option("most", 10.0) and text


if __name__ == "__main__":
    run(scenario)
