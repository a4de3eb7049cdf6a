"""A `holdfast run` that a rank starts takes the job's snapshots, and the job's next run resumes from its data."""

# The job has the manual's settings, saves, and is then killed. Its rank 0 has run a small job on the side, in another
# directory. The control gives that one a series of its own.

from saving import CONTROL, HOLDFAST, main, until

SIDE = """
import holdfast
with holdfast.open() as store:
    if store.rank == 0:
        print("SIDE finds", store.get("state"))
        store.put("state", b"side")
"""
JOB = f"""
import holdfast, os, subprocess, sys, time
store = holdfast.open()
if store.rank == 0:
    store.put("state", b"job")
    subprocess.run([{HOLDFAST!r}, "snapshot"], check=True)
    side = os.environ["ROOT"] + "/side"
    own = dict(HOLDFAST_SNAPSHOT_DIR=side + "-saved", HOLDFAST_RESTORE="") if {CONTROL} else {{}}
    command = [{HOLDFAST!r}, "run", "--nodes", "3", "--", sys.executable, "-B", "-c", {SIDE!r}]
    subprocess.run(command, env=dict(os.environ, HOLDFAST_DIR=side, **own), check=True)
    open(os.environ["ROOT"] + "/done", "w").close()
time.sleep(100)
"""


def scenario(place):
    job = place.run(4, JOB, **place.saving(snapshot_every=1000))
    until(lambda: place.has("done"), "the side job")
    job.terminate()
    job.wait(60)
    print(job.output())
    assert place.has("side-saved/snapshot-000001") == CONTROL
    (found,) = place.next_run_reads("state")
    if found != b"job":
        return f"the next run finds {found}"
    return "SIDE finds None" not in job.output() and "the side job began with the job's data"


main(scenario)
