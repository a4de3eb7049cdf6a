# `qsig` killed the manual's script, and PBS then killed the job unsaved

Rank: 1. Status: fixed. Tests: `cases.hosts.death_of_scripts_shell_hides_lost_writes`.

**Found by** a model comparing Holdfast with the sources of outside systems.

**How it showed.** The job's shell dies of the SIGTERM, and PBS kills the session at once. The stand-in does the same. With `--requeue`, the next run started empty.

**Cause.** The manual's script did not use `exec`.

**Fix.** It does now, and the control then resumes with every write. A script without it is refused at its next run.

**No launcher can do more.** A child cannot keep its shell from dying of a signal, and PBS then sends SIGKILL with no delay.
