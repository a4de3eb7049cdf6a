"""Where Slurm signals all of a step's processes, ranks die of its SIGTERM unsaved when the batch node is set down."""

# Needs: slurm.
# Slurm 26.05 does not end the job. In the control Slurm tracks only process groups.

from set_down import set_down
from slurm import CONTROL

set_down("n0", ["KillWait=2"] + ([] if CONTROL else ["ProctrackType=proctrack/linuxproc"]))
