"""If `launch --members` has an input, an exported SHELLOPTS is replaced, and a failed member passes for done."""

# Needs: slurm.
# The script exports `set -e` to the wrapper, whose model fails. The control has no input.

from slurm import CONTROL, give_up, play, verdict

WRAPPER = """#!/bin/bash
echo "WRAPPER HAS $SHELLOPTS"
module load model
false  # The model fails.
echo "WENT ON AFTER THE FAILURE"
"""
SCRIPT = f"""#!/bin/bash
module() {{ echo "MODULE $*"; }}; export -f module
set -eo pipefail; export SHELLOPTS
code=0
holdfast launch --members 2 bash wrapper.sh {"" if CONTROL else "<namelist"} || code=$?
echo "LAUNCH EXITED WITH $code"
"""
output = play(
    "sbatch --nodes=4 job.sh",
    {"job.sh": SCRIPT, "wrapper.sh": WRAPPER, "namelist": "&run /\n"},
    timeout=90,
)
print(output)
if "WRAPPER HAS" not in output or "LAUNCH EXITED" not in output:
    give_up("no member ran")
verdict("LAUNCH EXITED WITH 0" in output and "the members lost `set -e`, and the launch succeeded")
