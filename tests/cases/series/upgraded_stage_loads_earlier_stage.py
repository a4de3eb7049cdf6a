"""If a job is requeued across an upgrade from e3f1ec6, each later stage starts from the first one's snapshot."""

# Needs: slurm.
# OLD_BUILD may name a build of e3f1ec6 for the first run. Otherwise that run's files are made to
# look like that release's: no labels, no token, no list of stages, and an empty `earlier-snapshot`.

import os

from slurm import CONTROL, give_up, play, verdict

OLD = "" if CONTROL else os.environ.get("OLD_BUILD", "")
RANK = """
import os, pathlib, sys, time, holdfast
with holdfast.open() as store:
    if store.rank == 0:
        print(sys.argv[1], "FOUND", (item := store.get("stage")) and item.value, flush=True)
        store.put("stage", sys.argv[1].encode())
        if "SLURM_RESTART_COUNT" not in os.environ:
            os.system("holdfast snapshot"); pathlib.Path("ready").touch(); time.sleep(100)
"""
SCRIPT = f"""#!/bin/bash
#SBATCH --nodes=4 --no-kill --requeue --open-mode=append
[[ $SLURM_RESTART_COUNT || -z "{OLD}" ]] || export PATH={OLD}/bin:$PATH PYTHONPATH={OLD}/python
export HOLDFAST_SNAPSHOT_EVERY=1800
holdfast launch --requeue "$PYTHON" rank.py a
holdfast launch --requeue "$PYTHON" rank.py b
"""
AGE = "rm -f holdfast-1/{*.stage,comment,snapshots/*/{origin,owner,tenant}}; touch holdfast-1/earlier-snapshot;"
output = play(
    f"""sbatch stages.sbatch; await test -e ready; {"" if CONTROL or OLD else AGE}
    await grep -q FOUND slurm-1.out; requeue_unsaved; release_requeued""",
    {"rank.py": RANK, "stages.sbatch": SCRIPT},
    ["KillWait=2"],
    timeout=90,
)
print(output)
if not CONTROL and output.count("FOUND") == 1 and "ExitCode=1:0" in output:
    # Nothing shows whose that snapshot is, so both stages may refuse it, and must then name it.
    refusals = output.count('snapshot-000001" may be this stage') + output.count("lacks its token")
    verdict(refusals != 2 and "a stage failed, and did not say why")
if "a FOUND b'a'" not in output or "b FOUND" not in output:
    give_up("the job did not resume")
verdict("b FOUND None" not in output and "stage b started with the keys of stage a")
