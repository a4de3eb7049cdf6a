"""A scratch store of the job's size saves in the job's series, and the next job starts from it."""

# The job has the manual's settings, is saved once, and dies after it has used the scratch store.
# In the control that has one rank. Last, a job opens its scratch store first.

from saving import CONTROL, HOLDFAST, main

MODEL = f"""
import holdfast, os, subprocess
store = holdfast.open(retry_for=30)
store.put("state", b"the job's")
store.barrier("stored")
if store.rank == 0: subprocess.run(["{HOLDFAST}", "snapshot"], check=True)
store.barrier("saved")
if store.rank == 0 or not {CONTROL}:
    with holdfast.open(dir=os.environ["ROOT"] + "/scratch", size=1 if {CONTROL} else store.size) as scratch:
        if store.rank == 0:
            print("SCRATCH has", list(scratch.scan()))
            scratch.put("state", b"scratch")
os._exit(0)
"""
SCRATCH_FIRST = """
import holdfast, os
with holdfast.open(dir=os.environ["ROOT"] + "/first"):
    try: holdfast.open().close()
    except holdfast.Error as error: print(error)
"""


def scenario(place):
    job = place.run(3, MODEL, **place.saving())
    job.wait(60)
    print(job.output())
    assert "SCRATCH has" in job.output()
    if (found := place.next_run_reads("state")) != [b"the job's"]:
        return f"the next job finds {found}"
    if "SCRATCH has []" not in job.output():
        return "the scratch store began with the job's keys"
    if CONTROL:
        return None
    job = place.run(3, SCRATCH_FIRST, **place.saving(snapshot_every=3600))
    assert job.wait(60) == 0, job.output()
    return "give each store its own" not in job.output() and "two stores saved in one series"


main(scenario)
