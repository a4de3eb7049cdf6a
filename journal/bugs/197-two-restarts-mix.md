# After two restarts in a row, with survivors that kept their handles, a step was mixed

Rank: 1. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model that tried to break [the inferred rule of checkpoints](../checkpoint-lives.md) on real processes.

**Cause.** A survivor's look took no ticket, so if it died before its put nothing showed that its life had existed.

**Fix.** The record notes that a writer has looked again. Once that writer is replaced, it stands for a missing handle until the next whole step.
The first fix, a ticket for a survivor that read its part beside a newcomer, missed those that read earlier, and is gone.

**Cost and limits.** A put may wait a second to see whether a writer that looked goes on. Survivors that read nothing, in a model whose writers also poll, belong to bug 191.
