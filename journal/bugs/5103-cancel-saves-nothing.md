# `launch --cancel` saved nothing, though the manual advised it under Flux

Rank: 1. Status: fixed. Tests: `cases.hosts.cancel_loses_the_jobs_writes`, `cases.hosts.cancel_cuts_slow_save_short`, `cases.hosts.cancel_changes_the_guide`.

**Found by** a model testing jobs on stand-ins for ssh, PBS and Flux.

**How it showed.** The next launch of the job started from the beginning.

**Cause.** Only a SIGTERM to the script saved. Agents also killed their tasks after 30 s, whatever they were doing.

**Fix.** A task that is told to end by that flag saves first ([the decision](../save-at-every-end.md)). Agents, `--cancel` and the next run wait while the saver lives. `--cancel` fails if the save does.
