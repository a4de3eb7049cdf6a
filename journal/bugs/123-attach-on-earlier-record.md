# `attach` waited on a silent earlier run, though the requeued job came up meanwhile

Rank: 3. Status: fixed. Tests: `cases.startup.attach_waits_on_earlier_job`.

**Found** by a model testing the clients.

**Cause.** A search took up only newer records of the job that it had begun with.

**Fix.** Until it has attached, a guest takes up the record of any job that has not finished.

**Test.** The case fails on e3f1ec6 and passes now.
