"""The batch node is set down while the disk for snapshots is slow."""

import shlex
import tempfile
import types

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
is_first = "SLURM_RESTART_COUNT" not in os.environ
with holdfast.open(retry_for=30) as store:
    if store.rank == 1: pathlib.Path("ready").touch()
    while is_first and not os.path.exists("go"): time.sleep(0.1)
    if store.rank == 1: print("FINDS", (item := store.get("state")) and item.value, flush=True)
"""
DELAY = f'if (access("slow", F_OK) == 0) for (int s = {5 if CONTROL else 40}; s;) s = sleep(s)'


def set_down_with(slow_call):
    """`slow_call` is one of the functions of slow_disk."""
    with tempfile.TemporaryDirectory() as folder:
        wrapper = shlex.join(slow_call(types.SimpleNamespace(root=folder), DELAY))
        output = play(
            f"""HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=6 job.sbatch -- {wrapper} "$PYTHON" rank.py
            await test -e ready; export HOLDFAST_DIR=holdfast-1
            holdfast put state old; holdfast snapshot; holdfast put state new && echo ACKNOWLEDGED
            touch slow; sleep 3; scontrol update nodename=n0 state=down reason=dimm; began=$SECONDS
            await eval 'is_requeued || ((SECONDS > began + 90))'
            echo "after $((SECONDS - began)) s the series has:" $(ls holdfast-1/snapshots)
            rm slow; touch go; if is_requeued; then echo REQUEUED; release_requeued; fi
            await job_has_ended; cat holdfast-1/launch.out holdfast-1*/rank-1.out""",
            {"rank.py": RANK},
            ["KillWait=30"],
        )
    print("\n".join(line[:200] for line in output.splitlines()))
    if "ACKNOWLEDGED" not in output or "FINDS" not in output:
        give_up("the job neither went on nor ran again")
    verdict("FINDS b'new'" not in output and "one node's failure lost an acknowledged write")
