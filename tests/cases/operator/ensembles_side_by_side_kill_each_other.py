"""Of two ensembles side by side, a member that restarts kills the other's of that number."""

# Needs: slurm.
# Each has its own HOLDFAST_DIR, as `launch` advises. Member 0 of `ocean` fails once, and none of `ice` does.
# In the control they run in turn.

from slurm import CONTROL, give_up, play, verdict

MEMBER = f"""
import holdfast, os, sys, time
name, member, restarts = sys.argv[1], os.environ["HOLDFAST_MEMBER"], os.environ["HOLDFAST_RESTARTS"]
def wait_for(file):
    while not os.path.exists(file): time.sleep(0.05)
with holdfast.attach() as store:
    open(f"life-{{name}}-{{member}}-{{restarts}}", "w").close()
    if (name, member, restarts) == ("ocean", "0", "0"):
        if {not CONTROL}: wait_for("life-ice-0-0")
        sys.exit(3)
    wait_for("life-ocean-0-1")
"""
SCRIPT = f"""#!/bin/bash
for name in ocean ice; do
  (HOLDFAST_DIR=$PWD/$name holdfast launch --members 2 $PYTHON member.py $name; echo "$name EXITS $?") &
  {"wait" if CONTROL else ""}
done
wait
"""
output = play(
    "sbatch --nodes=4 job.sh; await job_has_ended; grep member */launch.out; ls life-*",
    {"job.sh": SCRIPT, "member.py": MEMBER},
    timeout=130,
)
print("\n".join(line[:250] for line in output.splitlines()))
if "exit code 3" not in output:
    give_up("the member did not fail")
verdict(
    (output.count("EXITS 0") < 2 or "life-ice-0-1" in output)
    and "one member's failure has hit the other ensemble"
)
