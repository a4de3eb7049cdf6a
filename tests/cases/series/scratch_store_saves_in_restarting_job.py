"""A guest's scratch store, opened while `--respawn` restarts all ranks, starts from the job's series and saves in it.

The guest names its scratch store by HOLDFAST_DIR. In the control it opens that before the ranks die.
"""

from saving import CONTROL, main, until

RANK = """
import holdfast, os, time
root = os.environ["ROOT"]
def wait(name):
    while not os.path.exists(f"{root}/{name}"): time.sleep(0.02)
if os.environ["HOLDFAST_RESTARTS"] != "0":
    open(f"{root}/restarted{os.environ['HOLDFAST_RANK']}", "w").close()
    wait("scratched")  # As a program that is slow to start.
with holdfast.open(retry_for=20) as store:
    if os.environ["HOLDFAST_RESTARTS"] == "0":
        store.put("state", b"the job's"); store.barrier("all"); open(root + "/up", "w").close()
        wait("crash"); os._exit(9)
    print("RESUMED with", (item := store.get("state")) and item.value, flush=True)
"""
GUEST = """
import holdfast, os, time
root = os.environ["ROOT"]
monitor = holdfast.attach()
open(root + "/attached", "w").close()
while not os.path.exists(root + "/go"): time.sleep(0.02)
os.environ["HOLDFAST_DIR"] = root + "/scratch"
with holdfast.open(rank=0, size=1, address="127.0.0.1") as scratch:
    print("SCRATCH has", scratch.get("state") is not None, flush=True)
    scratch.put("state", b"scratch")
"""


def scenario(place):
    job = place.run(3, RANK, "--respawn", **place.saving(snapshot_every=1800))
    until(lambda: place.has("up"), "the job")
    assert place.tool("snapshot")[0] == 0
    guest = place.start(place.python(GUEST), **place.saving())
    until(lambda: place.has("attached"), "the guest")
    if not CONTROL:
        place.touch("crash")
        until(lambda: all(place.has(f"restarted{rank}") for rank in range(3)), "the restarts")
    place.touch("go")
    print(guest.wait(30), guest.output())
    place.touch("crash"), place.touch("scratched")
    print(job.wait(40), job.output())
    assert "RESUMED" in job.output()
    assert "SCRATCH has" in guest.output() or "is open and saves in" in guest.output()
    return "SCRATCH has True" in guest.output() and "the scratch store had the keys of a living job"


main(scenario)
