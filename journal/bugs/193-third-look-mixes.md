# A successor that called `latest` three times was invisible, and a step was mixed

Rank: 1. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model that tried to break [the new rule of checkpoints](../checkpoint-lives.md) on real processes. Its script showed the fault on that
code, and passes now.

**Cause.** A third look withdrew the process's ticket, to spare models their monitors.

**Fix.** It keeps its last ticket until it puts or closes.

**Cost, limits and options.** A monitor holds one silent ticket, which can cost a model one `Conflict`.
