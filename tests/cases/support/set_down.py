"""A job under Slurm whose ranks have each added to a counter when one of its nodes is set down."""

import subprocess

from slurm import give_up, play, verdict

RANK = """
import os, pathlib, signal, time, holdfast
told = []
if {closes}: signal.signal(signal.SIGTERM, lambda *_: told.append(1))
first = "SLURM_RESTART_COUNT" not in os.environ
with holdfast.open(retry_for=30) as store:
    if first and store.add("ready") == store.size: pathlib.Path("ready").touch()
    while first and not told and not os.path.exists("go"): time.sleep(0.1)
    if store.rank == 1 and not told: print("FINDS", store.add("ready", 0), flush=True)
"""


def ends_job_with(node):
    """Whether this Slurm ends a job when that node of it is set down."""
    release = subprocess.run(["slurmd", "-V"], capture_output=True, text=True).stdout.split()[1]
    return node == "n0" and release < "25.11"


def set_down(node, settings, nodes=6, closes_at_sigterm=False, wrapper=""):
    """Gives the verdict. The job may go on or run again, but must have its counter."""
    ends_job = ends_job_with(node)
    # Ranks of a job that Slurm is ending must not finish, however long its save takes.
    pause = "await is_requeued" if ends_job else "sleep 3"
    output = play(
        f"""HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes={nodes} job.sbatch {wrapper} "$PYTHON" rank.py
        await test -e ready; sleep 3; scontrol update nodename={node} state=down reason=dimm
        {pause}; touch go; await eval 'is_requeued || grep -qs FINDS holdfast-1/rank-1.out'
        if is_requeued; then echo REQUEUED; release_requeued; fi; await job_has_ended
        cat holdfast-1/launch.out holdfast-1*/rank-1.out""",
        {"rank.py": RANK.format(closes=closes_at_sigterm)},
        settings,
        timeout=90,
    )
    print(output)
    if "FINDS" not in output:
        give_up("the job neither went on nor ran again")
    if ends_job and "REQUEUED" not in output:
        give_up("this Slurm did not end the job with its batch node, so no save was needed")
    if "may be missing" in output:
        verdict("the save was not marked as the store's last")
    verdict(f"FINDS {nodes}" not in output and "the job ran again without its acknowledged writes")


MEMBER = """
import holdfast, os, pathlib, time
with holdfast.attach(retry_for=30) as store:
    if int(os.environ.get("SLURM_RESTART_COUNT", 0)):
        print("FINDS", (item := store.get("state")) and item.value, flush=True)
    else:
        pathlib.Path("ready").touch(), time.sleep(100)
"""
FILL = """
import holdfast
with holdfast.attach(retry_for=30) as store:
    for index in range(300): store.put(f"block/{index}", bytes(1 << 20))
"""


def set_drained_node_down(settings, skips_drain=False):
    """The same for an ensemble whose batch node is drained first."""
    output = play(
        f"""sbatch --nodes=7 job.sbatch --members 2 --spares 1 $PYTHON member.py; await test -e ready
        export HOLDFAST_DIR=holdfast-1; holdfast put state kept; $PYTHON fill.py
        {"true" if skips_drain else "holdfast drain n0; await grep -q 'restarted empty' slurm-1.out"}; sleep 5
        scontrol update nodename=n0 state=down reason=dimm
        release_requeued; await job_has_ended; cat holdfast-1/launch.out""",
        {"member.py": MEMBER, "fill.py": FILL},
        ["KillWait=10", *settings],
        timeout=90,
    )
    print("\n".join(line[:200] for line in output.splitlines()))
    if "FINDS" not in output:
        give_up("the job did not run again")
    verdict("FINDS b'kept'" not in output and "the job ran again without its acknowledged writes")
