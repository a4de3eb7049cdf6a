"""Ranks with no handler die of a SIGTERM that Slurm sends as a warning, and nothing is saved."""

# Needs: slurm.

from ended_job import end_by

end_by("scancel --signal=TERM 1")
