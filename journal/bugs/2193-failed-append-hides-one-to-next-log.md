# A failed append hides the same record's append to the next log of that name

Rank: 1. Status: fixed. Tests: `recipes.Logs.AFailedAppendToAnErasedLogHidesNoneToTheNext`.

**Found by** a model testing the recipes, as a lead that it had no time for.

**Cause.** The repeat gave the first try's position, though that log had been erased.

**Fix.** The repeat checks the log's tag and the record at that position, and otherwise appends.

**Test.** It fails without the fix.

**Cost.** Two gets for the repeat of an append that had happened.
