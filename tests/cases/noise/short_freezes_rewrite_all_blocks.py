"""Three nodes each freeze twice for half a second, and the job rewrites its blocks.

No node dies, and no two are frozen at once. Yet each is kept out for about 20 s after its second
freeze, and the blocks are rewritten whole, though recovery.md says that a silent node's copies are
rebuilt "after 30 s, unless it returns". A hypervisor that withholds a processor does this to
healthy nodes. While they are out, barriers and ledgers count their ranks as down.

The control freezes each node once. Needs root.
"""

# Needs: root.

import time

from recorded import CONTROL, option, run, say

FREEZE = 0.5


def scenario(job):
    job.begin(nodes=16, per_node=1, domains=8, data_mib=300, mbit=1000)
    say(job.logged("copies on")[0][1][:70])
    job.load(small=10, blocks=0.05)
    data, began, sent = job.status()["data"]["bytes"], job.now(), job.sent()
    for turn in range(1 if CONTROL else 2):
        for place, node in enumerate((1, 6, 11)):
            time.sleep(max(0, began + 11 * turn + 2 * place - job.now()))
            job.freeze([node], FREEZE)
    time.sleep(began + 42 - job.now())
    job.stop()
    repaired, absences = job.repaired(), job.absences(began)
    say("out for", absences, f"sent {(job.sent() - sent) / 1e6:.0f} MB", job.figures(began))
    job.audit()
    longest = max((seconds for _, seconds in absences), default=0)
    if repaired > data / 10 or longest > option("longest", 5.0):
        return (
            f"after freezes of {FREEZE} s a node was out for {longest} s, and the job repaired "
            f"{repaired / 1e6:.0f} MB of its {data / 1e6:.0f} MB, though none was lost"
        )


if __name__ == "__main__":
    run(scenario)
