"""`launch --requeue` saves before the time limit, and loses what the ranks write after that.

`KillWait` leaves no time for a save after the requeue.
"""

# Needs: slurm.

from ended_job import end_by

end_by("true", ["KillWait=0"], submit="--time=1", options="--requeue", requeued=True)
