"""A snapshot never ends while some node or other freezes for a second every few seconds.

Each node freezes only once, none dies, and no call fails. But every freeze throws away all that
all ranks have written, so a save needs one spell with no failover anywhere in the job. The more
nodes and data a job has, the rarer such a spell is. A flapping node has the same effect.

The control has no freeze in the second save. Needs root.
"""

# Needs: root.

import os
import subprocess
import time

import compiled
from place import HOLDFAST
from recorded import CONTROL, give_up, option, run, say
from slow_disk import SLOW_WRITES


def written(job):
    total = 0
    for rank in job.living():
        with open(f"/proc/{job.procs[rank].process.pid}/io") as lines:
            total += next(int(line.split()[1]) for line in lines if line.startswith("write_bytes"))
    return total


def save(job, name, seconds, beside=lambda: None):
    began, before = job.now(), written(job)
    command = [HOLDFAST, "snapshot", f"{job.root}/{name}"]
    saver = subprocess.Popen(command, env=job.env(), stdout=subprocess.DEVNULL)
    while saver.poll() is None and job.now() < began + seconds:
        beside()
        time.sleep(0.05)
    is_saved = saver.poll() == 0
    saver.kill()
    say(
        name,
        "saved" if is_saved else "not saved",
        f"after {job.now() - began:.1f} s and {(written(job) - before) / 1e6:.0f} MB",
    )
    return is_saved and job.now() - began


def scenario(job):
    slow_writes = SLOW_WRITES.replace("size / 5", "size / 2")  # Each rank writes 2 MB/s.
    os.environ["LD_PRELOAD"] = compiled.library(job.root + "/slow_disk.so", slow_writes)
    job.begin(nodes=16, per_node=1, domains=8, data_mib=160)
    job.load(small=10, blocks=0.05)
    if not (calm := save(job, "calm", 60)):
        give_up("the calm save failed")
    nodes, began, gap = list(range(15, 0, -1)), job.now(), calm * option("gap", 0.25)

    def freeze_next():
        if not CONTROL and nodes and job.now() > began + (16 - len(nodes)) * gap:
            job.freeze([nodes.pop()], option("freeze", 1.0))

    noisy = save(job, "noisy", 3.5 * calm, freeze_next)
    job.stop()
    say(job.figures(began), "out for", job.absences(began))
    job.audit()
    if not noisy:
        return f"a save that takes {calm:.1f} s had not ended after {3.5 * calm:.0f} s, with one freeze every {gap:.1f} s"


if __name__ == "__main__":
    run(scenario)
