"""Two ranks that race put_if on one 8 MB key make each of its followers take gigabytes."""

import time

from job import CONTROL, run

BUDGET, ALLOWED = 64, 64 + 200 + 1  # MiB
RACE = """
value, version, result, end = os.urandom(8_000_000), 0, {}, time.time() + 12
while time.time() < end and not os.path.exists(stop):
    try: version, outcome = store.put_if("state", value, version) if racing else store.put("state", value), "ok"
    except holdfast.Conflict as conflict: version, outcome = conflict.version, "Conflict"
    except holdfast.Error as error: outcome = type(error).__name__
    result[outcome] = result.get(outcome, 0) + 1
result
"""


def scenario(job):
    ranks = job.launch(8, lambda r: {"memory": f"{BUDGET}MiB", "log": "off"})
    holders = job.holders("state")
    before = [rank.mib() for rank in ranks]
    writers = [rank for r, rank in enumerate(ranks) if r not in holders][:2]
    for rank in writers:
        rank.start(RACE, racing=not CONTROL, stop=job.root + "/stop")
    while not all(rank.done() for rank in writers):
        if max(rank.mib() for rank in ranks) > 1500:
            open(job.root + "/stop", "w").close()  # That is enough.
        time.sleep(0.1)
    print("writers:", [rank.answer() for rank in writers])
    grown = {r: ranks[r].mib("VmHWM") - before[r] for r in holders}
    print(f"growth of peak resident memory in MiB, by holder (primary first): {grown}")
    print("status:", [line for line in job.tool("status")[1].splitlines() if "emory" in line])
    if max(grown.values()) > 2 * ALLOWED:
        return f"with 8 MB stored and a budget of {BUDGET} MiB, a follower grew by {max(grown.values())} MiB; the manual allows {ALLOWED}"


run(scenario)
