# Without `resume`, a survivor completes a hung writer's step if the successor is a standby that had polled

Rank: 1. Status: partly fixed. Tests: `cases.ensemble.unseen_successor_mixes_step`.

**Found by** a model that tried to break [the rule of checkpoints](../checkpoint-lives.md) on real processes. e3f1ec6 has it too.

**Cause.** A handle takes tickets only for its first looks, so that a poller disturbs nobody. A standby that has polled resumes with no ticket, and nothing shows the new life.
A successor that freed the handle through which it had read was excused in the same way.

**Fix so far.** The form with the freed handle no longer shows. `resume` is safe in both.

**Not tried.** A ticket for any look that is followed by a `get` of a part. Monitors that read would then disturb writers that poll.
