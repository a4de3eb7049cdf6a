"""Once a node is gone with no spare, a job whose ranks all die, one a moment early, is never requeued."""

# Needs: slurm.
# Rank 1 reaches the bad step first, and its restart rejoins before the others die. It is not a restart
# that waits, and it is not ended as stranded either, as the missing rank was never restarted.
# The disk is too full for later saves, or the job would be requeued before its ranks die.
# In the control all die at once.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
with holdfast.open(retry_for=300) as store:
    restarts = os.environ["HOLDFAST_RESTARTS"]
    open(f"ready-{store.rank}-{restarts}", "w").close()
    while restarts != "0" or not os.path.exists(f"crash-{store.rank}"): time.sleep(0.05)
    os._exit(9)
"""
output = play(
    f"""sbatch --nodes=6 job.sbatch --respawn --requeue $PYTHON model.py
    await test -e ready-5-0; export HOLDFAST_DIR=holdfast-1
    holdfast put state saved; holdfast snapshot; head -c 5M /dev/zero >holdfast-1/snapshots/fill || true
    holdfast drain n5; power_off n5
    await grep -q 'no spare is ready' slurm-1.out
    {"" if CONTROL else "touch crash-1; await test -e ready-1-1"}
    touch crash-{{0..4}}; end=$((SECONDS + 45))
    until is_requeued || job_has_ended || ((SECONDS > end)); do sleep 0.5; done
    holdfast status || true; scancel 1 || true""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=110,
    before="mkdir -p holdfast-1/snapshots && mount -t tmpfs -o size=4m none holdfast-1/snapshots",
)
print("\n".join(line[:200] for line in output.splitlines()))
if "load it with" not in output or "rank 4 ended with code 9" not in output:
    give_up("the job was not saved, or its ranks did not die")
verdict(
    "requeueing the job" not in output
    and "45 s after all ranks died, the job has neither resumed nor been requeued"
)
