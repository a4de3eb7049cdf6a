"""The save after a batch node is set down waits for a slow disk, if a periodic save is syncing.

Each sync takes 40 s. In the control the disk is as slow, but no periodic save is due.
"""

# Needs: slurm.

import shlex
import tempfile
import types

import slow_disk
from slow_last_save import RANK
from slurm import CONTROL, give_up, play, verdict

SYNC = """if (access("slow", F_OK) == 0) \
{ fclose(fopen("syncing", "w")); for (int s = 40; s;) s = sleep(s); }"""

with tempfile.TemporaryDirectory() as folder:
    wrapper = shlex.join(slow_disk.on_sync(types.SimpleNamespace(root=folder), SYNC))
    output = play(
        f"""export HOLDFAST_SNAPSHOT_EVERY={1800 if CONTROL else 3}
        sbatch --nodes=6 job.sbatch -- {wrapper} "$PYTHON" rank.py
        await test -e ready; export HOLDFAST_DIR=holdfast-1
        holdfast put state old; holdfast snapshot; touch slow
        {"true" if CONTROL else "await test -e syncing"}; sleep 2
        holdfast put state new && echo ACKNOWLEDGED
        scontrol update nodename=n0 state=down reason=dimm
        await is_requeued; ls holdfast-1/snapshots; rm slow; touch go; release_requeued""",
        {"rank.py": RANK},
        ["KillWait=15"],
    )
print("\n".join(line[:200] for line in output.splitlines()))
if "ACKNOWLEDGED" not in output or "FINDS" not in output:
    give_up("the job did not run again")
verdict("FINDS b'new'" not in output and "one node's failure lost an acknowledged write")
