"""With --respawn, a drain makes `launch` fail a sound job, and kill the moved rank as it writes its results."""

# Needs: slurm.
# The drained process sees Closed only after its step of 5 s, when its spare has long rejoined. The old
# node respawns it, which erases the mark that the spare's rank has opened. The control has no --respawn.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
with holdfast.open(retry_for=30) as store:
    rank = store.rank
    while not os.path.exists("end"):
        store.add(f"steps/{rank}")
        open(f"ready-{rank}", "w").close()
        time.sleep(5)
time.sleep(6 if rank == 3 else 0)
print(f"rank {rank} WROTE its results", flush=True)
"""
output = play(
    f"""sbatch --nodes=6 job.sbatch --spares 1 {"" if CONTROL else "--respawn"} $PYTHON model.py
    await test -e ready-3; holdfast drain --dir holdfast-1 n3 --force; sleep 12; touch end""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=90,
)
print("\n".join(line[:200] for line in output.splitlines() if not line.startswith(("  ", "Trace"))))
if "can be switched off" not in output or "rank 0 WROTE" not in output:
    give_up("the node was not drained, or the job did not end")
verdict(
    ("rank 3 WROTE" not in output or "ExitCode=0:0" not in output)
    and "the job failed without rank 3's results"
)
