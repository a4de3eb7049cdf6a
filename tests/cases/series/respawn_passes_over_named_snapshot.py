"""After all ranks have died, a job passes over its newest snapshot, as the program has named it.

A new start with the same settings is refused. The respawned job resumes from an older one, never
names the newer, and exits with 0. In the control the newer one is called snapshot-1200.
"""

import os
import re
import signal

from saving import CONTROL, main, until

NAME = "snapshot-1200" if CONTROL else "step-1200"
JOB = f"""
import holdfast, os, time
saved = os.environ["HOLDFAST_SNAPSHOT_DIR"]
is_first_life = not os.path.exists(saved + "/{NAME}")
with holdfast.open(retry_for=60) as store:
    if is_first_life:
        if store.rank == 0:
            for state, name in ((b"old", "snapshot-1"), (b"new", "{NAME}")):
                store.put("state", state)
                store.snapshot(saved + "/" + name).wait()
        os.write(1, b"PID %d\\n" % os.getpid())
        time.sleep(60)
    os.write(1, b"READ " + store["state"] + b"\\n")
"""


def scenario(place):
    job = place.run(3, JOB, "--respawn", **place.saving(snapshot_every=1800))
    until(lambda: job.output().count("PID ") == 3, "both snapshots")
    pids = re.findall(r"PID (\d+)", job.output())
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(int(pid), number)
    until(lambda: "READ " in job.output() or NAME in job.output(), "the restart")
    if "READ old" not in job.output():
        return None
    code, said = job.wait(60), job.output()
    print(said)
    return NAME not in said and f"it resumed from the older snapshot, and exits with {code}"


main(scenario)
