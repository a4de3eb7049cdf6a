"""If all ranks die within a second, and one restart rejoins before the last has died, the job
does not resume from its snapshot.
"""

import time

from saving import CONTROL, main, until

MODEL = f"""
import holdfast, os, time
life, root = int(os.environ["HOLDFAST_RESTARTS"]), os.environ["ROOT"]
with holdfast.open(retry_for=600) as store:
    if life == 0:
        store.put("state", b"a day of work")
        open(f"{{root}}/stored.{{store.rank}}", "w").close()
        while not os.path.exists(root + "/die"): time.sleep(0.002)
        if store.rank != 3 and {not CONTROL}: time.sleep(1)  # Rank 3 reaches the bad step first.
        os._exit(9)
    time.sleep(2)
    store.add("steps")
    print(f"rank {{store.rank}} goes on with {{store.get('state').value}}")
"""


def scenario(place):
    job = place.run(6, MODEL, "--respawn", snapshot_dir=place.saved, snapshot_every=1)
    until(lambda: all(place.has(f"stored.{rank}") for rank in range(6)), "the puts")
    time.sleep(2.5)
    place.touch("die")
    end = time.time() + 45
    while job.poll() is None and time.time() < end:
        time.sleep(0.1)
    print(job.output(), place.listing(), place.tool("status")[1], sep="\n")
    if job.output().count("goes on with") < 6:
        return f"45 s after all ranks died, the job has not resumed (exit code {job.poll()})"


main(scenario)
