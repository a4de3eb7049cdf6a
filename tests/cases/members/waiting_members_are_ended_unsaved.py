"""A member's node is lost with no spare, and `launch` ends those that wait for it without saving their work.

In the control that member fails by itself instead.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

MEMBER = f"""
import os, sys, holdfast
member = os.environ["HOLDFAST_MEMBER"]
with holdfast.attach(retry_for=60) as store:
    store.put(f"work/{{member}}", b"precious"), open(f"worked-{{member}}", "w").close()
    if {CONTROL} and member == "4": sys.exit(1)
    store.wait("forecast", timeout=None)
"""
output = play(
    f"""sbatch --no-kill --nodes=5 --ntasks-per-node=1 \\
        --wrap 'exec holdfast launch --lost-after 5 --hung-after 5 --members 5 "$PYTHON" member.py'
    for member in 0 1 2 3 4; do await test -e worked-$member; done
    {"true" if CONTROL else "power_off n4"}
    await job_has_ended; holdfast get work/0 --snapshot holdfast-1/snapshots || true""",
    {"member.py": MEMBER},
    timeout=120,
)
print(output)
if "ending the members" not in output:
    give_up("the members that waited were not ended")
verdict("precious" not in output and "their work was not saved")
