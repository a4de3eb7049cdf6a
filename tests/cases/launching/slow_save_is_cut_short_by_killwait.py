"""When the batch node is set down, Slurm ends the job, and its save gets only `KillWait`. If the
disk needs longer, the job is requeued, resumes from an older snapshot and exits with 0. So one
node's failure loses acknowledged writes.

Promise: docs/guarantees.md and docs/slurm.md (a lost batch node is succeeded, with a save).
docs/slurm.md admits the limit. At 128 MiB/s a rank, or on a shared file system, a large store
cannot save within the default 30 s.

Cause (shown by the save's partial directory): Slurm 22.05 and 24.11 end a job whose batch node is
set down, and SIGKILL every rank after `KillWait`. The fix of bug 271 only saves within that time.

A preloaded library stands in for the slow disk: once armed, each sync of a snapshot's file takes 40
s. `KillWait` is Slurm's default. It passes if the job goes on or runs again with the write. In the
control a sync takes 5 s. It needs root, gcc, and a Slurm that ends such a job.
"""

# Needs: slurm.
# Expected to fail: bug 2035.

import shlex
import tempfile
import types

import slow_disk
from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, pathlib, time, holdfast
is_first = "SLURM_RESTART_COUNT" not in os.environ
with holdfast.open(retry_for=30) as store:
    if store.rank == 1: pathlib.Path("ready").touch()
    while is_first and not os.path.exists("go"): time.sleep(0.1)
    if store.rank == 1: print("FINDS", (item := store.get("state")) and item.value, flush=True)
"""
SYNC = f'if (access("slow", F_OK) == 0) for (int s = {5 if CONTROL else 40}; s;) s = sleep(s)'

with tempfile.TemporaryDirectory() as folder:
    wrapper = shlex.join(slow_disk.on_sync(types.SimpleNamespace(root=folder), SYNC))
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
