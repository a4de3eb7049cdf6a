"""Untraced ranks take Slurm's signal by `sigwait` and call `_exit`, and the job goes on without
their writes.

No store could save them. The job must fail, or have them all. In the control Slurm signals only the
tasks, so it has them.
"""

# Needs: slurm.

from sealed_save import set_down_at_site
from slurm import CONTROL

RANK = """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
store = holdfast.open(retry_for=30)
count(store), start(store), signal.sigwait([signal.SIGTERM]), os._exit(0)
"""
settings = [] if CONTROL else ["ProctrackType=proctrack/linuxproc"]
set_down_at_site(RANK, allows_ptrace=False, settings=settings, may_refuse=not CONTROL)
