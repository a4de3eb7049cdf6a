# A model's guest that closed its store before its put hid a restart

Rank: 1. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model testing the clients.

**How it showed.** In two lives in a row one guest ended in good order before its put, as after SIGTERM. The others made a step whole.

**Cause.** The fix of [bug 195](195-one-shot-monitor-voids-first-step.md) took every guest that closed without a put for a monitor.

**Fix.** It is taken for one only if it has read no part and no writer has closed too. Even then it may stand for the missing handle of one of two lives.

**Cost.** A monitor that runs once, reads parts and does not use `keep=0` can cost a start of a model without `resume` its first step.
