# After one kill and a respawn, `latest` named a step with parts of two lives

Rank: 1. Status: fixed. Tests: `cases.checkpoints.rollback_mixes_checkpoint`, `recipes.CheckpointLives.SurvivorsResumeWithTheirHandlesOrWithNewOnes`.

**Found by** a model testing the ensemble calls.

**How it showed.** A rank put its part of a step and was killed. All resumed as the manual said, the survivors with their old handles. Their puts
completed the step with the dead process's part.

**Cause.** A restart was noticed only at a new handle's first put, and `latest` on a handle that had written changed nothing.

**Fix.** A writer that calls `latest` and reads its own parts back has resumed, if there is a silent ticket, a dead writer or a part whose writer has
looked again. It then replaces the old life like a new handle. See [the rule](../checkpoint-lives.md). The unit test fails on the old code.

**Cost, limits and options.** Taking every `latest` of a writer for a resume would make writers that poll restart the model. A survivor that does not
read its part back, or reads others too, still gets one `Conflict` and must resume again. If it does not read it and the dead writer was a guest, it
is taken to have polled.
