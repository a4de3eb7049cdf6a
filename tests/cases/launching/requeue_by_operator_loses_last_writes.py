"""`scontrol requeue` loses the writes since the last snapshot."""

# Needs: slurm.

from ended_job import end_by

end_by("scontrol requeue 1", requeued=True)
