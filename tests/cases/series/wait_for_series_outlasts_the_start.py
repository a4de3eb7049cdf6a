"""If a rank is late, the look at another job's series outlasts HOLDFAST_TIMEOUT, and ranks blame the list of ranks."""

# In the control no rank is late.

import time

from saving import CONTROL, main, until

JOB = """
import holdfast, time
began = time.time()
try: store = holdfast.open()
except holdfast.Error as error: raise SystemExit(f"{time.time() - began:.1f} s: {error}")
print("OPEN")
time.sleep(100)
"""


def scenario(place):
    def start(job, rank):
        command = ["env", f"SLURM_JOB_ID={job}", *place.python(JOB)]
        return place.rank(rank, 3, command, **place.saving(dir=f"{place.root}/{job}", timeout=8))

    first = [start(1, rank) for rank in range(3)]
    until(lambda: "OPEN" in first[0].output(), "the first job")
    second = [start(2, 0), start(2, 1)]
    time.sleep(0 if CONTROL else 6.5)
    second.append(start(2, 2))
    errors = [rank.wait(30) and rank.output().splitlines()[-1] for rank in second]
    print(*errors, sep="\n")
    return next((error for error in errors if "still" not in error), None)


main(scenario)
