"""A new job whose ranks all fail once before open takes the directory's previous job for its
own, and resumes from that job's snapshot.
"""

import time

from saving import CONTROL, main, until

OLD = """
import holdfast, os, time
store = holdfast.open(retry_for=30)
store.put("state", b"the last experiment")
open(f"{os.environ['ROOT']}/stored.{store.rank}", "w").close()
time.sleep(60)
"""
NEW = f"""
import holdfast, os
if os.environ["HOLDFAST_RESTARTS"] == "0" and {not CONTROL}: raise OSError("the input is away for a moment")
with holdfast.open(retry_for=30) as store: print("FOUND", (found := store.get("state")) and found.value)
"""


def scenario(place):
    old = place.run(3, OLD, snapshot_dir=place.saved, snapshot_every=1)
    until(lambda: all(place.has(f"stored.{rank}") for rank in range(3)), "the puts")
    time.sleep(2.5)
    old.terminate()
    old.wait(20)
    job = place.run(3, NEW, "--respawn", snapshot_dir=place.saved)  # No HOLDFAST_RESTORE.
    code = job.wait(40)
    print(job.output())
    if "FOUND None" not in job.output():
        return f"a job that was to start empty did not, and ended with {code}"


main(scenario)
