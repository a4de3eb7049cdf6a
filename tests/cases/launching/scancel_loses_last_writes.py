"""`scancel` loses the writes since the last snapshot."""

# Needs: slurm.

from ended_job import end_by

end_by("scancel 1")
