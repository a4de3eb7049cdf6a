"""A few seconds of a full disk under its output end `launch`, and the store."""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
run = os.environ.get("SLURM_RESTART_COUNT", "0")
with holdfast.open(retry_for=30) as store:
    if store.rank == 0 and run == "0": store.put("precious", b"x")
    if store.add("ready") == store.size: pathlib.Path("../ready").touch()
    while not os.path.exists("../go"):
        try: os.write(1, b"step done; " * 8 + b"\\n")
        except OSError: pass  # The program itself outlives a full disk.
        time.sleep(0.1)
"""
output = play(
    f"""cd scratch; sbatch {"--output=../slurm-1.out" if CONTROL else ""} ../job.sbatch "$PYTHON" ../rank.py; cd ..
    await test -e ready; sleep 3; head -c 9M /dev/zero >scratch/fill || true; sleep 5; rm scratch/fill; sleep 5
    echo "GET: $(holdfast get --dir scratch/holdfast-1 precious 2>&1)"
    echo "JOB: $(scontrol show job 1 | grep -Eo '(JobState|Reason|Restarts| ExitCode)=[^ ]*' | xargs)"
    holdfast events --dir scratch/holdfast-1; touch go; exit""",
    {"rank.py": RANK},
    before="mkdir scratch && mount -t tmpfs -o size=8m none scratch",
    timeout=90,
)
print(
    "\n".join(
        line
        for line in output.splitlines()
        if line.startswith(("GET", "JOB")) or "launch on" in line
    )
)
if "JOB: " not in output:
    give_up(output)
verdict("GET: x" not in output and "5 s of a full disk ended the job, and its store is gone")
