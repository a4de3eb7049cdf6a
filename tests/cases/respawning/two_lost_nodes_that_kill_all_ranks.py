"""If all ranks die over two lost nodes, `launch` moves only one to a spare, and the job stands still."""

# Needs: slurm.
# The move throws `vector::_M_range_check`, so it is not logged, and its ranks are not noted as waiting.
# The second node moves only once `open` has timed out, after 300 s by default. The control loses one node.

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
    f"""HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=8 job.sbatch --spares 2 --respawn --lost-after 3 $PYTHON model.py
    await test -e ready-5; export HOLDFAST_DIR=holdfast-1
    holdfast put state saved; holdfast snapshot; sleep 3
    power_off n2; {"" if CONTROL else "power_off n3;"} sleep 1; touch crash
    for second in $(seq 50); do job_has_ended || sleep 1; done; scancel 1 || true""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=100,
)
print("\n".join(line[:200] for line in output.splitlines()))
if "load it with" not in output or "ended with code 9" not in output:
    give_up("the job was not saved, or its ranks did not die")
verdict(
    "RESUMED with b'saved'" not in output
    and "50 s after the loss, with two spares, the job has not resumed"
)
