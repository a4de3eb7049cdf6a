"""If half the nodes lose power and the other ranks die at once, `launch` moves the lost ranks to spares, but they never resume."""

# Needs: slurm.
# As bug 476, but the record still lists the lost ranks as up. So every restart waits for them, though
# Slurm has taken their nodes out. In the control the others die 2 s later.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
with holdfast.open(retry_for=30) as store:
    if os.path.exists("crash"):
        print("RESUMED with", store.get("state").value, flush=True)
    else:
        open(f"ready-{store.rank}", "w").close()
        while not os.path.exists("crash"): time.sleep(0.01)
        os._exit(9)
"""
output = play(
    f"""HOLDFAST_TIMEOUT=70 HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=6 job.sbatch --spares 2 --respawn --requeue --lost-after 3 $PYTHON model.py
    await test -e ready-3; export HOLDFAST_DIR=holdfast-1
    holdfast put state saved; holdfast snapshot; sleep 3
    ip link set n2 nomaster; ip link set n3 nomaster
    kill -KILL ${{init[n2]}} ${{init[n3]}}; {"sleep 2;" if CONTROL else ""} touch crash
    for second in $(seq 65); do job_has_ended || sleep 1; done
    ! is_requeued || echo REQUEUED; squeue; scancel 1 || true""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=400,
)
print("\n".join(line[:300] for line in output.splitlines()))
if "load it with" not in output or "ended with code 9" not in output:
    give_up("the job was not saved, or its ranks did not die")
verdict(
    "RESUMED with b'saved'" not in output
    and "REQUEUED" not in output
    and "with two spares, the job has neither resumed nor been requeued"
)
