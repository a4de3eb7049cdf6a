"""If a task of an idle spare has been killed, a rank that moves there never starts, and the job hangs."""

# Needs: slurm.

from idle_spare import move_to_spare
from slurm import verdict

output = move_to_spare()
verdict("TIMED OUT" in output and "the job waits for ever for a rank that nobody starts")
