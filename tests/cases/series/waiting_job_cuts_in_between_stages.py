"""A second batch job that waits for a series takes it between two stages of the first, whose next stage then reads its data."""

# Job 1 has two stages, and each carries on from the last. Job 2 shares the series by mistake, and
# starts during stage 1. In the control there is no job 2.

import sys
import time

from saving import CONTROL, HOLDFAST, main, until

STAGE = """
import holdfast, os, sys, time
job, stage = os.environ["SLURM_JOB_ID"], sys.argv[1]
with holdfast.open() as store:
    if store.rank == 0:
        print("FOUND", stage, (found := store.get("state")) and found.value, flush=True)
        store.put("state", f"job {job} stage {stage}".encode())
    while not os.path.exists(os.environ["ROOT"] + "/end"): time.sleep(0.05)
"""
SCRIPT = """for stage in $4; do
  "$1" run --quiet --nodes 3 --dir "$HOLDFAST_DIR" -- "$2" -c "$3" $stage || exit
  sleep 1
done"""


def scenario(place):
    def start(job, stages):
        script = ["sh", "-c", SCRIPT, "sh", HOLDFAST, sys.executable, STAGE, stages]
        settings = place.saving(dir=f"{place.root}/{job}")
        return place.start(["env", f"SLURM_JOB_ID={job}", *script], **settings)

    first = start(1, "1 2")
    until(lambda: "FOUND" in first.output(), "the first job")
    if not CONTROL:
        second = start(2, "1")
        until(lambda: "waiting for batch job" in second.output() or second.poll(), "the second job")
        time.sleep(2)
    place.touch("end")
    code = first.wait(60)
    print(first.output())
    if not CONTROL:
        print("job 2:", second.wait(60), second.output())
    is_right = code == 0 and "FOUND 2 b'job 1 stage 1'" in first.output()
    found = [line for line in first.output().splitlines() if "FOUND 2" in line]
    return not is_right and f"job 1 exited with {code}, and its stage 2 had {found}"


main(scenario)
