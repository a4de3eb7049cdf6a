"""Under `launch --respawn`, if one rank aborts while all end on a SIGTERM, those that obeyed it are started again too."""

# Needs: slurm.
# The program's ranks end on SIGTERM without closing: all die of it, but rank 3, whose handler aborts, as Fortran and MPI
# runtimes do. The job then goes back to its snapshot and runs on. In the control rank 3 has no handler either.

from slurm import CONTROL, give_up, play, verdict

MODEL = f"""
import holdfast, os, signal, time
store = holdfast.open(retry_for=30)
if store.rank == 3 and {not CONTROL}: signal.signal(signal.SIGTERM, lambda *_: os.abort())
open(f"open-{{store.rank}}-{{os.environ['HOLDFAST_RESTARTS']}}", "w").close()
time.sleep(100)
"""
MODEL = MODEL.replace("os.abort()", "(time.sleep(3), os.abort())")  # After the others' held signal.
output = play(
    """ulimit -c 0; sbatch -N4 job.sbatch --respawn $PYTHON model.py; await test -e open-3-0; sleep 2
    holdfast snapshot --dir holdfast-1; scancel --signal=TERM 1; sleep 20; ls open-*; scancel 1 || true""",
    {"model.py": MODEL},
    ["KillWait=1"],
    timeout=80,
)
print(output)
if "open-3-0" not in output:
    give_up("the job did not run")
verdict("open-0-1" in output and "ranks that had obeyed SIGTERM run again, from the snapshot")
