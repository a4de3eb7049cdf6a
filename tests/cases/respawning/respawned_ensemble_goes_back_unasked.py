"""All servers of an ensemble die, and it resumes from an older snapshot though nobody asked for that.

--respawn asks for restarts, and for no loss. The control has HOLDFAST_SNAPSHOT_EVERY, and must resume.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

MEMBER = """touch ready-$HOLDFAST_MEMBER
until [ -e killed ]; do sleep 0.1; done
value=$(holdfast get state) || exit 1
echo FINDS $value
"""
output = play(
    f"""HOLDFAST_SNAPSHOT_DIR=$PWD/saved {"HOLDFAST_SNAPSHOT_EVERY=1800" * CONTROL} \\
      sbatch --nodes=3 job.sbatch --members 3 --respawn bash member.sh
    await test -e ready-0 -a -e ready-1 -a -e ready-2; export HOLDFAST_DIR=holdfast-1
    holdfast put state old; holdfast snapshot; holdfast put state new && echo ACKNOWLEDGED
    ours=$(grep -lsxz HOLDFAST_SNAPSHOT_DIR=$PWD/saved /proc/[0-9]*/environ || true)
    kill -KILL $(grep -lsz ^HOLDFAST_RANK= $ours | cut -d/ -f3); touch killed""",
    {"member.sh": MEMBER},
    timeout=100,
)
print("\n".join(line[:400] for line in output.splitlines()))
if "ACKNOWLEDGED" not in output:
    give_up("the store took no write")
if CONTROL:
    has_resumed = all(
        text in output for text in ("FINDS old", "all ranks had died", "ExitCode=0:0")
    )
    verdict(not has_resumed and "the job did not resume and say so, though it was asked to")
if "FINDS" in output:
    verdict("a member read older data")
is_refused = 'snapshot-000001" may lack writes' in output and "ExitCode=1:0" in output
verdict(not is_refused and "the job did not fail and name the snapshot")
