# One restart's processes resumed from different steps, and `member.f90` ended with a wrong result

Rank: 1. Status: partly fixed. Tests: `cases.calls.shipped_member_resumes_apart`, `cases.calls.members_resume_from_different_steps`, `recipes.SavedModel.ProcessesThatResumedApartAreRefusedAndGetOnAfterResumingAgain`, `cases.ensemble.restart_is_given_two_steps`.

**Found by** a model following up leads.

**How it showed.** An old writer woke and completed a step between two new processes' calls of `latest`. They went on one cycle apart, and saved that.

**Cause.** Nothing compared what the handles of one life had resumed from.

**Fix.** Each writer records the save that it resumed from. If two differ, all get `Conflict` before any step is whole. They stay listed as writers: when the life was
ended instead, its slow starters joined an empty record, and the next life filled their gaps. `checkpoints_under_fire` showed that mix in 2 of 6 runs. `member.f90`
looks until its processes agree, and so gives a calm run's bits. The unit test fails on the old code.

**Cost, limits and options.** The processes can still be *given* different steps: the first look cannot be told from a poller's, nor the second from a
reader's ([why](../checkpoint-lives.md#what-no-rule-can-do)). The second case demanded that all their puts succeed. It now demands the `Conflict`, and
progress after another resume.
