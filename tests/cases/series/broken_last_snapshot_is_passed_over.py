"""A reader, or a job whose ranks have all died, goes back past a newest snapshot that is not whole.

The job has HOLDFAST_SNAPSHOT_EVERY and --respawn, which allow it to go back to its newest snapshot
and no further. In the control that one is whole.
"""

import glob
import os
import signal

from saving import CONTROL, main, until

JOB = """
import holdfast, os, time
with holdfast.open(retry_for=60) as store:
    if found := store.get("state"): print("FOUND", found.value)
    else: print("PID", os.getpid()); time.sleep(100)
"""
DAMAGES = {
    "range-*": lambda path: os.truncate(path, os.path.getsize(path) - 1),
    "manifest": os.remove,
    "origin": os.remove,
}


def scenario(place):
    for number, (name, damage) in enumerate(DAMAGES.items()):
        place.dir, place.saved = f"{place.root}/job-{number}", f"{place.root}/saved-{number}"
        job = place.run(1, JOB, "--respawn", **place.saving(snapshot_every=3600))
        until(lambda job=job: "PID" in job.output(), "an open")
        for value in ("old", "new"):
            assert place.tool("put", "state", value)[0] == 0
            assert place.tool("snapshot")[0] == 0
        if not CONTROL:
            damage(glob.glob(f"{place.saved}/snapshot-000002/{name}")[0])
        if place.tool("get", "state", "--snapshot", place.saved)[1].endswith("old"):
            return f"with a damaged {name}, a reader goes back"
        os.kill(int(job.output().split("PID")[1].split()[0]), signal.SIGKILL)
        code, said = job.wait(100), job.output()
        is_refused = code != 0 and "FOUND" not in said and 'snapshot-000002", is not whole' in said
        if not (code == 0 and "FOUND b'new'" in said if CONTROL else is_refused):
            return f"with a damaged {name}, the job exits with {code}: {said}"
    return None


main(scenario)
