# An ensemble whose last save kept failing never ended

Rank: 2. Status: fixed. Tests: `cases.members.ensemble_that_cannot_be_saved_never_ends`.

**Found by** the same run as [5223](5223-emergency-save-fails-beside-node-without-file-system.md). It was in no release.

**How it showed.** A member was given up, and the save failed five times. The servers were told to stop, and stayed.

**Cause.** That save had begun to seal the store, and a sealed store closes only once it has heard how its save went. Only a success was reported.

**Fix.** After the fifth failure the supervisor reports that too. It repeats the report and the stop in each round, until the store has closed.
