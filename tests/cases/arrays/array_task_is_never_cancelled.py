"""A task of a job array that has lost its batch node holds its nodes after its ranks have ended."""

# Needs: slurm.
# Slurm 22.05 refuses `scancel` by the task's own job ID. In the control it is the array's last
# task, which has the array's ID, and which `launch` therefore calls 1_1.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
if os.environ["SLURM_ARRAY_TASK_ID"] == "1":
    with holdfast.open(retry_for=100):
        open("ready", "w").close()
        while not os.path.exists("end"): time.sleep(0.1)
"""
tasks = 1 if CONTROL else 2
output = play(
    f"""sbatch --array=1-{tasks} --nodes=4 job.sbatch --lost-after 3 $PYTHON model.py
    await test -e ready; sleep 2
    node=$(squeue -h -j 1_1 -o %B); power_off $node; scontrol update nodename=$node state=down reason=off
    await grep -q 'takes over' holdfast-{tasks}/launch.out; touch end
    await grep -q cancelling holdfast-{tasks}/launch.out; sleep 5
    echo "AFTER $(squeue -h -t running -j 1_1 -o %T)."; grep kill_job controller.log
    scancel 1_1 || true; sleep 1; echo "BY HAND $(squeue -h -t running -j 1_1 -o %T)."; exit""",
    {"model.py": MODEL},
    timeout=80,
)
print(output)
if "AFTER" not in output:
    give_up("launch did not come to cancel the job")
verdict("AFTER RUNNING" in output and "the finished job still holds its nodes")
