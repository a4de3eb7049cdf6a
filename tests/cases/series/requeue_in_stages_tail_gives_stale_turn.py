"""After a requeue, a named stage's next turn starts from its last turn, not from the stage before it."""

# Needs: slurm.
# Each day has a load and a forecast, and the script skips the days that have a result. The job is
# requeued after the first forecast has closed its store and written its result, while it draws plots.
# In the control it is requeued just after that launch has ended.

from slurm import CONTROL, give_up, play, verdict

MODEL = f"""
import holdfast, sys, time
stage, day = sys.argv[1:]
with holdfast.open(retry_for=30) as store:
    rank = store.rank
    if stage == "load" and rank == 0: store.put("observations", b"day" + day.encode())
    if stage == "forecast": found = bytes(store.get("observations").value).decode()
if stage == "forecast" and rank == 0:
    print("FORECAST", day, "USED", found, file=open("result-" + day, "w"), flush=True)
    if day == "1" and not {CONTROL}:
        open("now", "w").close()
        time.sleep(100)
"""
SCRIPT = """#!/bin/bash
#SBATCH --no-kill --requeue --open-mode=append
export HOLDFAST_SNAPSHOT_DIR=$PWD/saved
for day in 1 2; do
  [ -e result-$day ] && continue
  holdfast launch --stage load "$PYTHON" model.py load $day || exit
  HOLDFAST_RESTORE=$PWD/saved holdfast launch --stage forecast "$PYTHON" model.py forecast $day || exit
  if [ $day = 1 ]; then touch now; sleep 100; fi
done
"""
output = play(
    """sbatch --nodes=3 days.sbatch; await test -e now; scontrol requeue 1; release_requeued
    await job_has_ended; cat result-*""",
    {"days.sbatch": SCRIPT, "model.py": MODEL},
    ["KillWait=1"],
    timeout=90,
)
print(output)
if "FORECAST 1 USED day1" not in output:
    give_up("the first forecast did not run")
is_refused = "may be meant to carry on from its own" in output and "FORECAST 2 USED" not in output
is_sound = "FORECAST 2 USED day2" in output if CONTROL else is_refused
verdict(not is_sound and "the second day's forecast chose between two snapshots")
