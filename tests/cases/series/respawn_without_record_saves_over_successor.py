"""A job hangs and loses its record, and another saves in its series. Its respawn saves over that.

In a second trial the other has pruned the first job's snapshot. In the control no other job runs,
and the respawn must resume.
"""

import os
import signal

from saving import CONTROL, main, until

JOB = """
import holdfast, os, time
with holdfast.open(retry_for=60) as store:
    if os.environ.get("HOLDFAST_RESTARTS", "0") == "0":
        store.put("state", b"first"); print("PID", os.getpid()); time.sleep(100)
    store.put("state", ((item := store.get("state")) and item.value or b"") + b" respawned")
"""
OTHER = "import holdfast\nwith holdfast.open() as store: store.put('state', b'successor')"


def trial(place, keep):
    place.dir, place.saved = f"{place.root}/job-{keep}", f"{place.root}/saved-{keep}"
    job = place.run(1, JOB, "--respawn", snapshot_dir=place.saved, snapshot_every=3600)
    until(lambda: "PID" in job.output(), "an open")
    assert place.tool("snapshot")[0] == 0
    rank = int(job.output().split("PID")[1].split()[0])
    os.kill(rank, signal.SIGSTOP)
    if not CONTROL:
        settings = place.saving(dir=place.dir + "-other", snapshot_keep=keep, snapshot_every=3600)
        other = place.rank(0, 1, place.python(OTHER), **settings)
        assert other.wait(60) == 0, other.output()
    os.remove(place.dir + "/holdfast.job")
    os.kill(rank, signal.SIGKILL)
    code, said = job.wait(100), job.output()
    read = place.tool("get", "state", "--snapshot", place.saved)
    if read != (0, "first respawned" if CONTROL else "successor"):
        return f"the job exits with {code}, and the series has {read}: {said}"
    if not (code == 0 if CONTROL else code != 0 and "another job has saved" in said):
        return f"the job exits with {code}: {said}"
    return None


main(lambda place: trial(place, 2) or trial(place, 1))
