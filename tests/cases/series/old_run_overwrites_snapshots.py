"""After a requeue, the old run's ranks go on saving into the series, and replace the new run's
snapshots.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
run = os.environ.get("SLURM_RESTART_COUNT", "0")
with holdfast.open() as store:
    store.put("result", f"of run {run}".encode()); pathlib.Path(f"started-{run}").touch()
    time.sleep(300 if run == "0" else 3)
"""
CHECK = """
import glob, holdfast
for path in sorted(glob.glob("saved/snapshot-??????"))[-1:]:
    with holdfast.open_snapshot(path) as saved: print("NEWEST", path, bytes(saved.get("result").value))
"""
fault = (
    "for n in 0 1 2 3; do "
    + ("power_off n$n" if CONTROL else "ip route add blackhole 10.7.0.1$n")
    + "; done"
)
output = play(
    f"""export HOLDFAST_SNAPSHOT_DIR=saved HOLDFAST_SNAPSHOT_EVERY=5
    sbatch --nodes=4 job.sbatch "$PYTHON" rank.py; await test -e saved/snapshot-000001
    {fault}; await nodes_are down 'n[0-3]'
    until test -e started-1; do scontrol update jobid=1 starttime=now 2>/dev/null || true; sleep 1; done
    await job_has_ended; sleep 12; "$PYTHON" check.py; ls saved
    holdfast events --dir holdfast-1.1 | grep saved""",
    {"rank.py": RANK, "check.py": CHECK},
)
print(
    "\n".join(
        line
        for line in output.splitlines()
        if line.startswith(("NEWEST", "snapshot-", "Exit", "Restarts", "20"))
    )
)
if "NEWEST" not in output:
    give_up(output)
verdict(
    "of run 0" in output and "the last run's snapshots have been replaced by the superseded run's"
)
