"""A job hangs, and another takes its series and closes well. The first is then killed and respawned.

It resumes from its own snapshot, or from that which it began with, and saves over the other's.
In the control no other job runs, and the respawn must work.
"""

import os
import signal

from saving import CONTROL, main, until

JOB = """
import holdfast, os, time
with holdfast.open(retry_for=60) as store:
    if os.environ.get("HOLDFAST_RESTARTS", "0") == "0": print("PID", os.getpid()); time.sleep(100)
    store.put("state", b"respawned")
"""
OTHER = "import holdfast\nwith holdfast.open() as store: store.put('state', b'%s')"


def scenario(place):
    def other(name):
        program = place.python(OTHER % name)
        job = place.rank(
            0, 1, program, dir=f"{place.dir}-{name}", **place.saving(snapshot_every=3600)
        )
        assert job.wait(60) == 0, job.output()

    for has_saved in (True, False):
        place.dir, place.saved = f"{place.root}/job-{has_saved}", f"{place.root}/saved-{has_saved}"
        other("earlier")
        job = place.run(1, JOB, "--respawn", **place.saving(snapshot_every=3600))
        until(lambda job=job: "PID" in job.output(), "an open")
        if has_saved:
            assert place.tool("snapshot")[0] == 0
        rank = int(job.output().split("PID")[1].split()[0])
        os.kill(rank, signal.SIGSTOP)
        if not CONTROL:
            other("successor")
        os.kill(rank, signal.SIGKILL)
        code, said = job.wait(100), job.output()
        read = place.tool("get", "state", "--snapshot", place.saved)
        if read != (0, "respawned" if CONTROL else "successor"):
            return f"the job exits with {code}, and the series has {read}: {said}"
        if not (code == 0 if CONTROL else code != 0 and "another job has saved" in said):
            return f"the job exits with {code}: {said}"
    return None


main(scenario)
