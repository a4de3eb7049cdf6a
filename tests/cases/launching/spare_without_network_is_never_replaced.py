"""Ranks move to a spare whose cable is cut, and never on to the second, healthy spare."""

# Needs: slurm.
# The spare still has the file system. Slurm has its default SlurmdTimeout.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
with holdfast.open(retry_for=20) as store:
    rank = store.rank
    if os.environ["HOLDFAST_RESTARTS"] != "0": pathlib.Path("rejoined").touch()
    if store.add("ready") == store.size: pathlib.Path("ready").touch()
    while not os.path.exists("rejoined"): time.sleep(0.1)
"""
output = play(
    f"""sbatch --nodes=8 job.sbatch --spares 2 --lost-after 3 "$PYTHON" rank.py; await test -e ready; sleep 4
    {"" if CONTROL else "ip link set n6 down;"} power_off n3
    await grep -q 'restarting rank 3 on' holdfast-1/launch.out
    for _ in {{1..300}}; do test -e rejoined || sleep 0.1; done
    test -e rejoined && echo REJOINED || echo STILL OUT; cat slurm-1.out; exit""",
    {"rank.py": RANK},
    settings=["SlurmdTimeout=300"],
    timeout=90,
)
print(output)
if "REJOINED" not in output and "STILL OUT" not in output:
    give_up("the rank was not moved")
verdict("STILL OUT" in output and "after ten times --lost-after, the healthy spare was still idle")
