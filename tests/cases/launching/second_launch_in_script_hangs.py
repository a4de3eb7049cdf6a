"""A batch script with two `holdfast launch` lines, such as a spin-up and then the model, hangs
in the second.
"""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

SCRIPT = f"""#!/bin/bash
stage() {{ holdfast launch "$PYTHON" -c "import holdfast; holdfast.open().close()"; echo "STAGE $1: $?"; }}
stage 1
{"sleep 5" if CONTROL else ""}
stage 2
"""
output = play(
    """sbatch --nodes=6 --no-kill two.sbatch; await grep -qs 'STAGE 1' slurm-1.out
    for _ in $(seq 45); do job_has_ended || sleep 1; done; squeue --steps; scancel 1 || true""",
    {"two.sbatch": SCRIPT},
)
print(output)
if "STAGE 1: 0" not in output:
    give_up("the first stage failed")
verdict("STAGE 2: 0" not in output and "the second launch had not run its ranks after 45 s")
