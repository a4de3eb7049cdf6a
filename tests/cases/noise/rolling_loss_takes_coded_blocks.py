"""Five of 16 nodes lose power, one every 3 s. Most blocks are lost, but no small key is.

This is beyond the promises, but whole copies outlive it on the same links. A node's data takes
3.5 s of its link here. Every block must be rewritten between the second death and the fifth.

Cause: a rewrite moves the whole block twice, through its primary's link (journal/repair.md).
--gap=7 loses nothing. The control keeps four whole copies. Needs root.
"""

# Needs: root.
# Expected to fail: bug 3765.

import time

from recorded import CONTROL, option, run, say


def scenario(job):
    job.begin(16, 1, 8, data_mib=500, mbit=100, **({"copies": 4} if CONTROL else {}))
    job.load(small=10, blocks=0)
    began, sent = job.now(), job.sent()
    for turn, node in enumerate((1, 6, 11, 4, 15)):
        time.sleep(max(0, began + turn * option("gap", 3.0) - job.now()))
        say(f"node {node} loses power; {(job.sent() - sent) / 1e6:.0f} MB sent so far")
        job.power_off([node])
    time.sleep(10)
    job.stop()
    status = job.look()
    say(job.figures(began))
    for node in range(job.nodes):
        job.shape(node, None)
    small, blocks = job.audit()
    if small or blocks:
        return f"{blocks} of {job.blocks.count} blocks and {small} small keys are gone; the status is {status['verdict']}"


if __name__ == "__main__":
    run(scenario)
