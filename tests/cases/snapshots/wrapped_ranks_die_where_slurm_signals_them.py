"""Where Slurm signals all of a step's processes, ranks go unsaved with the shell that wraps them."""

# Needs: slurm.
# The control sets another node down.

from set_down import set_down
from slurm import CONTROL

SETTINGS = ["KillWait=2", "ProctrackType=proctrack/linuxproc"]
set_down("n3" if CONTROL else "n0", SETTINGS, wrapper="""sh -c '"$@"; exit $?' -""")
