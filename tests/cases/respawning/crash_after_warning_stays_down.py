"""A rank that aborts by itself 8 s after a warning SIGTERM, which it has handled, is not restarted.

--control sends no warning.
"""

# Expected to fail: bug 630.
# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, resource, signal, time
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
signal.signal(signal.SIGTERM, lambda *_: None)
with holdfast.open(retry_for=30) as store:
    open(f"open-{store.rank}-{os.environ['HOLDFAST_RESTARTS']}", "w").close()
    while not os.path.exists("end"):
        if store.rank == 3 and os.path.exists("crash"): os.remove("crash"); os.abort()
        time.sleep(0.05)
"""
output = play(
    f"""sbatch -N6 job.sbatch --respawn $PYTHON model.py; await test -e open-3-0; sleep 2
    {"true" if CONTROL else "scancel --signal=TERM 1"}; sleep 8; touch crash; sleep 8; touch end
    ls open-*""",
    {"model.py": MODEL},
    timeout=80,
)
print(output)
if "open-3-0" not in output:
    give_up("the job did not run")
verdict("open-3-1" not in output and "the crashed rank was not restarted")
