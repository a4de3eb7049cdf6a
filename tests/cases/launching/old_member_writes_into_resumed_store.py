"""A member writes into the store that has gone back to a snapshot, so the job succeeds without some of its results.

Each member is a script that runs one program for each step, as a cycled forecast does. That attaches,
stores the step's result, and then the number of the step. A member that starts goes on after that number.
All servers are killed while the members compute, and the store resumes from its snapshot of step 2.
`launch` restarts the members only once the store has opened. By then they have stored step 5 in it,
so their successors go on from there, and steps 3 and 4 are never done again.

Promise: docs/slurm.md: if all ranks die and are restarted, the job resumes from its newest snapshot,
and a member's old processes get `Closed`.
Control: the members are still computing when they are restarted.
"""

# Needs: slurm.

import re

from slurm import CONTROL, give_up, play, verdict

MEMBER = """set -e
done=$(holdfast get done/$HOLDFAST_MEMBER) || test $? = 2
for step in $(seq $((${done:-0} + 1)) 6); do
  if [ $step = 3 ]; then touch at3-$HOLDFAST_MEMBER; until [ -e saved-2 ]; do sleep 0.05; done; fi
  if [ $step = 5 ] && [ ! -e at5-$HOLDFAST_MEMBER ]; then
    touch at5-$HOLDFAST_MEMBER; until [ -e computed ]; do sleep 0.01; done
  fi
  holdfast put result/$HOLDFAST_MEMBER/$step data >/dev/null
  holdfast put done/$HOLDFAST_MEMBER $step >/dev/null
done
"""
output = play(
    f"""HOLDFAST_SNAPSHOT_DIR=$PWD/saved HOLDFAST_SNAPSHOT_EVERY=1800 sbatch --nodes=3 job.sbatch --members 3 --respawn bash member.sh
    await test -e at3-0 -a -e at3-1 -a -e at3-2
    holdfast snapshot --dir holdfast-1; touch saved-2
    await test -e at5-0 -a -e at5-1 -a -e at5-2
    ours=$(grep -lsxz HOLDFAST_SNAPSHOT_DIR=$PWD/saved /proc/[0-9]*/environ || true)
    kill -KILL $(grep -lsz ^HOLDFAST_RANK= $ours | cut -d/ -f3)
    {"" if CONTROL else "await grep -qs 'all ranks had died' holdfast-1/rank-0.out; touch computed"}
    await job_has_ended
    echo "RESULTS $(holdfast scan --snapshot saved result/ | sort | xargs)"
    """,
    {"member.sh": MEMBER},
    timeout=100,
)
print("\n".join(line[:400] for line in output.splitlines()))
results = re.search(r"^RESULTS (.*)", output, re.M)
if not results or "restarting all members" not in output:
    give_up("the store did not resume, or the job did not end")
missing = {f"result/{m}/{s}" for m in range(3) for s in range(1, 7)} - set(results[1].split())
verdict("ExitCode=0:0" in output and missing and f"the job succeeded without {sorted(missing)}")
