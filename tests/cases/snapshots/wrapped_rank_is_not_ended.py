"""If the program is started by a wrapper script, `launch` cannot end a stranded rank, and the job never resumes."""

# Needs: slurm.
# As bug 142: rank 1 dies first, and rejoins before the others die. `launch` kills only the wrapper's
# shell. In the control the wrapper uses `exec`.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
with holdfast.open(retry_for=300) as store:
    if os.path.exists("crash-0"):
        print("RESUMED with", store.get("state").value, flush=True)
    else:
        restarts = os.environ["HOLDFAST_RESTARTS"]
        open(f"ready-{store.rank}-{restarts}", "w").close()
        while restarts != "0" or not os.path.exists(f"crash-{store.rank}"): time.sleep(0.05)
        os._exit(9)
"""
WRAPPER = f"""export OMP_NUM_THREADS=1
{"exec" if CONTROL else ""} "$PYTHON" model.py
"""
output = play(
    """HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=6 job.sbatch --respawn sh wrapper.sh
    await test -e ready-5-0; export HOLDFAST_DIR=holdfast-1
    holdfast put state saved; holdfast snapshot
    touch crash-1; await test -e ready-1-1; sleep 2; touch crash-{0..5}
    for second in $(seq 50); do job_has_ended || sleep 1; done; scancel 1 || true""",
    {"model.py": MODEL, "wrapper.sh": WRAPPER},
    ["KillWait=1"],
    timeout=110,
)
print("\n".join(line[:200] for line in output.splitlines() if not line.startswith(("  ", "Trace"))))
if "load it with" not in output or "rank 4 ended with code 9" not in output:
    give_up("the job was not saved, or its ranks did not die")
verdict(
    "RESUMED with b'saved'" not in output and "50 s after all ranks died, the job has not resumed"
)
