# Survivors that went back and read all parts made a mixed step whole

Rank: 1. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model testing the clients, in a model without `resume`.

**Cause.** A writer that called `latest` and read every part always counted as polling, as writers that check or plot each step do that.

**Fix.** Such writers look before the same steps. So the put is refused if the step has a part that was put with no look before it, by a writer that has since looked and read too.

**Cost.** Writers that all poll and read at times of their own can get `Conflict` ([451](451-plotting-writers-lose-a-step.md)). A read-back may cost one more write.
