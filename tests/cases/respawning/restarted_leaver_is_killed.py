"""If all ranks die, a rank that has left and still works is killed if it was ever restarted."""

# The rule: launchers "first let a rank that has left the store run to its end".
# Rank 5 is killed once, early on. In the control it is not.

from saving import CONTROL, main, until

RANK = f"""
import os, pathlib, sys, time, holdfast
root, first = pathlib.Path(os.environ["ROOT"]), os.environ["HOLDFAST_RESTARTS"] == "0"
store = holdfast.open(retry_for=20)
if (root / "die").exists():
    print("RESUMED", store.get("done").value, flush=True); sys.exit(store.close())
if store.rank == 5:
    if first and {not CONTROL}: os.kill(os.getpid(), 9)
    time.sleep(3)
    store.put("done", b"yes"); store.leave(); (root / "left").touch()
    time.sleep(8); (root / "results").touch(); sys.exit()  # Work that needs no store.
while not (root / "die").exists(): time.sleep(0.02)
os.kill(os.getpid(), 9)
"""


def scenario(place):
    job = place.run(6, RANK, "--respawn", **place.saving(snapshot_every=1800))
    until(lambda: place.has("left"), "rank 5 to leave")
    assert place.tool("snapshot")[0] == 0
    place.touch("die")
    code = job.wait(60)
    print(job.output(), "exit code", code)
    return not place.has("results") and f"the leaver was killed, and the job exited with {code}"


main(scenario)
