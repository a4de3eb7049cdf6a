# A run that `--resubmit` had started in the background was killed

Rank: 2. Status: fixed. Tests: `cases.hosts.resubmitted_run_is_killed`.

**Found by** a model testing jobs on stand-ins for ssh, PBS and Flux.

**How it showed.** The chain stopped for good, with 75 and no message.

**Cause.** A command's process group was killed once it had returned.

**Fix.** That command's group is spared if it succeeds. If it cannot be started, the job no longer counts as handed on.
