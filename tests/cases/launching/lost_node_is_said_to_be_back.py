"""When all ranks die, `launch` logs that a node which has no power "is back"."""

# Needs: slurm.
# Until Slurm has answered, a silent node counts as only quiet. In the control the ranks live.

from slurm import CONTROL, give_up, play, verdict

MODEL = """
import holdfast, os, time
with holdfast.open(retry_for=30) as store:
    open(f"ready-{store.rank}", "w").close()
    while not os.path.exists("crash"): time.sleep(0.05)
    os._exit(9)
"""
output = play(
    f"""sbatch --nodes=6 job.sbatch --respawn --lost-after 3 $PYTHON model.py; await test -e ready-3; sleep 3
    power_off n3; await grep -q 'node n3 is lost' slurm-1.out; sleep 3
    {"true" if CONTROL else "touch crash"}; sleep 12; scancel 1""",
    {"model.py": MODEL},
    ["KillWait=1", "SlurmdTimeout=300"],
    timeout=70,
)
print("\n".join(line[:200] for line in output.splitlines()))
if "node n3 is lost" not in output:
    give_up("the node was not lost")
verdict("node n3 is back" in output and "a node without power was said to be back")
