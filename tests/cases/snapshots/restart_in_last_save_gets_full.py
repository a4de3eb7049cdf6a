"""A rank that is respawned during the job's last save gets `Full` from a store with ample room."""

# Three nodes. Ranks 0 and 1 wait in `close`, and rank 2 is killed. `run --respawn` restarts it, and
# it puts one byte with retry_for. In the control rank 0 still works, so no last save begins.

from saving import CONTROL, main

MODEL = f"""
import os, signal, time, holdfast
done = os.environ["ROOT"] + "/done"
store = holdfast.open(retry_for=30)
if os.environ["HOLDFAST_RESTARTS"] != "0":
    for key in range(20):
        try:
            store.put(f"small/{{key}}", b"x")
        except holdfast.Full as error:
            print("FULL:", error)
    print("REJOINED")
    open(done, "w").close()
else:
    for key in range(150): store.put(f"{{store.rank}}/{{key}}", bytes(1 << 20))
    store.barrier("stored")
    if store.rank == 2: time.sleep(1), os.kill(os.getpid(), signal.SIGKILL)
    while store.rank == 0 and {CONTROL} and not os.path.exists(done): time.sleep(0.05)
store.close()
"""


def scenario(place):
    job = place.run(3, MODEL, "--respawn", snapshot_dir=place.saved, memory="4G")
    print("exit code", job.wait(60), job.output(), sep="\n")
    assert "REJOINED" in job.output(), "the job closed before the restart could join"
    if "FULL" in job.output():
        return f"{job.output().count('FULL')} of 20 puts ended Full, with 450 MB of 4 GB in use"


main(scenario)
