# `progress` forgot tasks that were finished during `retire`

Rank: 3. Status: fixed. Tests: `cases.coordination.progress_forgets_tasks_finished_during_retire`, `recipes.TaskLedger.RetiringCountsEveryFinishThatWasTrue`.

**Found by** a model testing the clients.

**How it showed.** It stayed lower than the number of true finishes.

**Cause.** The count was fixed first, and tasks were finished until their pages were erased.

**Fix.** `retire` seals, closes the unfinished pages, and only then counts. The unit test fails on the old code.

**Cost, limits and options.** A second scan, and a write of each unfinished page.
