"""After the first node's loss, Slurm takes long to end its member's step, and the next is taken for hung.

In the control another node is lost.
"""

# Needs: slurm.

from guide_under_slurm import members_in
from slurm import CONTROL, give_up, play, verdict

MEMBER = """
import os, time, holdfast
with holdfast.attach(retry_for=60) as store:
    open("runs-" + os.environ["HOLDFAST_MEMBER"], "w").close()
    if os.environ["HOLDFAST_RESTARTS"] != "0": open("end", "w").close()
    while not os.path.exists("end"): store.alive(), time.sleep(0.2)
"""
output = play(
    f"""sbatch --no-kill --nodes=6 --ntasks-per-node=1 \\
        --wrap 'exec holdfast launch --spares 1 --lost-after 5 --hung-after 6 --members 5 "$PYTHON" member.py'
    for member in 0 1 2 3 4; do await test -e runs-$member; done; sleep 2; power_off n{2 if CONTROL else 0}
    await eval 'test -e end || grep -q "is hung" holdfast-1/launch.out'; touch end
    await job_has_ended; cat holdfast-1/launch.out""",
    {"member.py": MEMBER},
    timeout=120,
)
print(output)
if "restarting member" not in output:
    give_up("no member was restarted")
verdict(
    (members_in(output, "is hung") and "the member was taken for hung")
    or ("ExitCode=0:0" not in output and "the job did not end well")
)
