# A part that a replaced writer stored just before it died was never freed

Rank: 3. Status: fixed. Tests: `recipes.SavedModel.APartThatAKilledWriterStoredTooLateIsFreedByTheNextLife`.

**Found by** reading, and shown only by that test.

**Cause.** A save's keys were erased once. A put that came later was erased only by its own writer.

**Fix.** The record lists the last 8 saves that were erased unfinished. A writer erases its own part of those when it joins a life, and when the store is full.

**Cost and limit.** Up to 16 more small calls in a handle's first put of each part. A put that comes later than 8 such saves, and whose writer dies before its next call, still stays until `erase_prefix`.
Finding that would take a scan of the job.
