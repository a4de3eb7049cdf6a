"""A member loses its arguments from a lone colon on."""

# Needs: slurm.

from slurm import CONTROL, give_up, play, verdict

# In a script, as sbatch would itself take a `:` on its command line.
SCRIPT = f"""#!/bin/bash
exec holdfast launch {"" if CONTROL else "--members 3"} -- "$PYTHON" model.py 0 : 100
"""
output = play(
    "sbatch --nodes=6 --no-kill own.sbatch",
    {
        "own.sbatch": SCRIPT,
        "model.py": """
import holdfast, os, sys
with holdfast.attach(timeout=30) if "HOLDFAST_MEMBER" in os.environ else holdfast.open(): print("GOT", sys.argv[1:])
""",
    },
    timeout=60,
)
print(
    "\n".join(
        sorted({line for line in output.splitlines() if line.startswith(("GOT", "Exit", "srun"))})
    )
)
if "ExitCode" not in output:
    give_up(output)
verdict("GOT ['0', ':', '100']" not in output and "the members never got their arguments")
