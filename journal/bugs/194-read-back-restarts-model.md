# A writer that read its own part back gave the others `Conflict`

Rank: 2. Status: partly fixed. Tests: `cases.ensemble.writer_that_reads_back_restarts_model`, `cases.ensemble.read_back_after_monitor_restarts_model`.

**Found by** a model that tried to break [the new rule of checkpoints](../checkpoint-lives.md) on real processes. Its script showed the fault on that
code, and passes now.

**Cause.** Its own marked parts counted as a sign of a restart, though it went on with the next step.

**Fix.** A writer that goes on beyond a step that was not whole has polled.

**Cost, limits and options.** **Still open** (`--monitor`): if all steps are whole and another process has a silent ticket, the calls are those of a
survivor that resumes. That process must use `keep=0`, or close its store.
