"""If the job's directory is full while its ranks end, a rank's failure can give exit code 0."""

# Needs: slurm.
# Until room is made the job does not end at all. FREE makes it just before a round of the
# supervisor; at a random moment the code was 0 in 1 run of 6. In the control the disk has room.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import pathlib, time, holdfast, os, sys
with holdfast.open() as store:
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while not os.path.exists("go"): time.sleep(0.1)
sys.exit(7 if os.environ["HOLDFAST_RANK"] == "3" else 0)
"""
FREE = """
import os, time
def next_round():
    look = lambda: os.stat("home/job/launch-1-0/roster").st_mtime_ns
    before, end = look(), time.time() + 4
    while look() == before and time.time() < end: time.sleep(0.001)
    return time.time()
first = next_round()
time.sleep(max(0, next_round() - first - 0.03))
os.remove("home/fill")
"""
output = play(
    f"""export HOLDFAST_DIR=$PWD/home/job
    sbatch --nodes=6 job.sbatch --lost-after 5 "$PYTHON" rank.py; await test -e ready; sleep 3
    head -c {1 if CONTROL else 5}M /dev/zero >home/fill || true; sleep 7; touch go; sleep 4
    echo STILL RUNNING: $(squeue --noheader); "$PYTHON" free.py""",
    {"rank.py": RANK, "free.py": FREE},
    before="mkdir home && mount -t tmpfs -o size=4m none home",
    timeout=70,
)
print("\n".join(line for line in output.splitlines() if "No space" not in line))
if "ExitCode" not in output:
    give_up("the job did not end")
verdict("ExitCode=0:0" in output and "rank 3 exited with 7, and the job completed with 0")
