"""If all ranks die over the loss of half the nodes, `launch` uses neither its spares nor --requeue."""

# Needs: slurm.
# One of the job's two switches loses power. Slurm takes its nodes out of the job, so there is no doubt.
# The control loses one node of the two.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
with holdfast.open(retry_for=30) as store:
    if os.path.exists("crash"):
        print("RESUMED with", store.get("state").value, flush=True)
    else:
        open(f"ready-{store.rank}", "w").close()
        while not os.path.exists("crash"): time.sleep(0.05)
        os._exit(9)
"""
output = play(
    f"""HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=6 job.sbatch --spares 2 --respawn --requeue --lost-after 3 $PYTHON model.py
    await test -e ready-3; export HOLDFAST_DIR=holdfast-1
    holdfast put state saved; holdfast snapshot; sleep 3
    power_off n2; {"" if CONTROL else "power_off n3;"} sleep 1; touch crash
    for second in $(seq 120); do job_has_ended || sleep 1; done
    ! is_requeued || echo REQUEUED; squeue; scancel 1 || true""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=200,
)
print("\n".join(line[:200] for line in output.splitlines()))
if "load it with" not in output or "ended with code 9" not in output:
    give_up("the job was not saved, or its ranks did not die")
verdict(
    "RESUMED with b'saved'" not in output
    and "REQUEUED" not in output
    and "120 s after the loss, with two spares, the job has neither resumed nor been requeued"
)
