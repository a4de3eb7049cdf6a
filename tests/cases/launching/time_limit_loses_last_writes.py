"""Slurm ends a job at its time limit, and the writes since its last snapshot are lost."""

# Needs: slurm.

from ended_job import end_by

end_by("scontrol update jobid=1 endtime=now+2")
