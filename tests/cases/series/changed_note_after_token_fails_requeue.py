"""A requeued job is taken for another with its ID, if its script keeps a note after the token in its comment.

The note changes after the launch. In the control it stays the same.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

SCRIPT = f"""#!/bin/bash
note() {{ scontrol update job=1 comment="$(squeue -h -j 1 -o %k | cut -d' ' -f1) $1"; }}
stage() {{ holdfast launch --stage $1 $PYTHON -c 'import holdfast; holdfast.open().close()'; }}
if test -n "$SLURM_RESTART_COUNT"; then stage third && echo RESUMED; exit; fi
stage first; note done=1
stage second; note done={1 if CONTROL else 2}
touch ready; sleep 100
"""
output = play(
    """sbatch -N1 --requeue --open-mode=append script.sh
    await test -e ready; scontrol requeue 1; release_requeued; echo REQUEUED""",
    {"script.sh": SCRIPT},
    ["KillWait=1"],
    timeout=60,
)
print(output)
if "RESUMED" not in output and "with the same ID" not in output:
    give_up("the job did not run again")
verdict("RESUMED" not in output and "the job was refused its own folder, though it has its token")
