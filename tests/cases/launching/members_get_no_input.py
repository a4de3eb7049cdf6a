"""With `--members`, the program gets an empty standard input, and `launch` says nothing."""

# Needs: slurm.
# The control has no --members. With them, the second launch also needs what srun alone would give
# it: a program from the working directory, and an exported function.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, sys, holdfast
with holdfast.attach() if "HOLDFAST_MEMBER" in os.environ else holdfast.open():
    print("READ", sys.argv[1], repr(sys.stdin.read()), flush=True)
"""
LAUNCH = f"holdfast launch {'' if CONTROL else '--members 2'}"
SCRIPT = f"""#!/bin/bash
echo steps=5 >input.nml
{LAUNCH} $PYTHON rank.py file <input.nml
model() {{ $PYTHON rank.py "$@"; }}; export -f model
printf '#!/bin/bash\\nmodel "$@"' >wrapper; chmod +x wrapper
{LAUNCH} {"./" if CONTROL else ""}wrapper here <<<steps=5
"""
output = play("sbatch --nodes=4 job.sh", {"job.sh": SCRIPT, "rank.py": RANK}, timeout=60)
print(output)
if output.count("READ") != 8:
    give_up("the program did not run")
verdict(output.count("'steps=5") != 8 and "not every process of every member got the input")
