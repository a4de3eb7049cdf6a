"""An ensemble that a member of another has submitted goes on with an empty store when all its servers die."""

# Needs: slurm.
# It inherits HOLDFAST_MEMBER, so its servers ignore HOLDFAST_RESTARTS. --control unsets that for `sbatch`.

from slurm import CONTROL, give_up, play, verdict

SUBMIT = "-N3 job.sbatch --members 1 --respawn $PYTHON model.py"
MODEL = f"""
import holdfast, os, subprocess, time
first = os.environ["SLURM_PROCID"] == "0"
if os.environ["SLURM_JOB_ID"] == "1":
    if first: subprocess.run("{"unset HOLDFAST_MEMBER;" if CONTROL else ""} sbatch --dependency=afterok:1 {SUBMIT}", shell=True)
elif first:
    with holdfast.attach(retry_for=30) as store:
        if os.path.exists("killed"):
            print("RESTART finds", (found := store.get("state")) and found.value, flush=True)
            open("done", "w").close()
        else:
            store.put("state", b"saved")
            subprocess.run(["holdfast", "snapshot"])
            open("ready", "w").close()
            time.sleep(100)
"""
# The cluster has a PID namespace of its own, so these are its three servers.
output = play(
    f"""export HOLDFAST_SNAPSHOT_DIR=$PWD/saved HOLDFAST_SNAPSHOT_EVERY=1800; sbatch {SUBMIT}; await test -e ready; sleep 2
    servers=$(pgrep -f '^[^ ]* serve$'); touch killed; kill -STOP $servers; kill -KILL $servers; await test -e done""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=80,
)
print(output)
if "RESTART finds" not in output:
    give_up("the member did not start again")
verdict("finds b'saved'" not in output and "an empty store took the dead one's place")
