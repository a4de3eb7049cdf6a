# Any `--mpi` command's exit code was taken for the member's

Rank: 1. Status: fixed. Tests: `cases.members.mpi_command_passes_for_its_member`.

**Found by** a model reading the launcher for other forms of [5200](5200-signalled-mpiexec-passes-for-done.md).

**How it showed.** A site's command started one of a member's two processes, and exited with 0. So did the job.

**Cause.** Nothing counted the processes.

**Fix.** A command that has `{tasks}` or `{tasks_per_node}` must start that many, and any other at least one. Otherwise the member fails, and its output says how many were seen to end.
