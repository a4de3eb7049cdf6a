"""`run`, `status --watch` or a second `close` reports success for a job that lacks its last snapshot.

The ranks ignore their failed `close`, or end by `_exit(0)`, or one leaves and the rest are killed.
With --control the file system stays, and all ranks close.
"""

import os

from saving import CONTROL, HOLDFAST, main, until

PROGRAM = """
import holdfast, os, time
store = holdfast.open()
store.barrier("open")
if store.rank == 0: store.put("key", b"new")
while not os.path.exists(os.environ["ROOT"] + "/go"): time.sleep(0.01)
"""
ENDS = {
    "deaf": """
for _ in range(2):
    try: store.close(); print("close is OK")
    except holdfast.Error: pass""",
    "abrupt": "os._exit(0)",
    "killed": """
if store.rank == 5: store.leave(); open(os.environ["ROOT"] + "/left", "w"); exit()
while not os.path.exists(os.environ["ROOT"] + "/left"): time.sleep(0.01)
os.kill(os.getpid(), 9)""",
}


def scenario(place):
    jobs = {}
    for name, end in ENDS.items():
        where = {"dir": f"{place.root}/{name}", "snapshot_dir": f"{place.root}/{name}-saved"}
        program = place.python(PROGRAM + ("store.close()" if CONTROL else end))
        command = [HOLDFAST, "run", "--nodes", "6", "--", *program]
        jobs[name] = place.start(command, retry_for=60, **where)
        until(lambda: place.tool("get", "key", **where) == (0, "new"), "the put")  # noqa: B023
    # Its second look comes after the job's end, so it never sees that saves are failing.
    watch = [HOLDFAST, "status", "--watch", "--interval", "2" if CONTROL else "30"]
    jobs["watch"] = place.start(watch, dir=place.root + "/deaf")
    place.tool("status", "--interval", "3", dir=place.root + "/deaf")
    if not CONTROL:
        os.rename(place.root + "/deaf-saved", place.root + "/away")
        place.touch("deaf-saved")
    place.touch("go")
    codes = {name: job.wait(120) for name, job in jobs.items()}
    print(codes, {name: job.output().splitlines()[-1:] for name, job in jobs.items()})
    wrong = [name for name, code in codes.items() if (code == 0) != CONTROL]
    wrong += ["second close"] * ("close is OK" in jobs["deaf"].output())
    return wrong and f"wrong verdicts: {wrong}"


main(scenario)
