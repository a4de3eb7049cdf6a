# For five minutes after a warning SIGTERM, `launch --respawn` restarted no rank

Rank: 2. Status: partly fixed. Tests: `cases.respawning.no_respawn_after_warning`, `cases.launching.one_abort_undoes_sigterm_to_the_job`, `cases.respawning.crash_after_warning_stays_down`.

**Found by** a model testing the operator's tools.

**Cause.** Any end in that time was taken for obedience to the signal.

**Fix.** A death by SIGKILL is not. The manual now has the rule.

**What failed.** The first fix took a death by any other signal for a crash. A model that tried to break it had one rank's handler abort: that rank was restarted, and so the whole job ran again.

**Open.** A rank that crashes by itself in those five minutes cannot be told from such a one, and stays down. The last case shows that.
