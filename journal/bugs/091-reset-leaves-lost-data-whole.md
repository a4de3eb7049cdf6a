# After `--reset-lost`, `latest` named a step that was gone, and a ledger was complete with results missing

Rank: 1. Status: fixed. Tests: `cases.checkpoints.latest_names_lost_step`, `cases.coordination.ledger_complete_without_results`, `recipes.SavedModel.AStepThatLostAPartIsNotWholeAlsoAfterARestore`, `recipes.TaskLedger.TasksThatAResetTookAreHandedOutAgain`.

**Found by** a model following up leads.

**How it showed.** `get` gave `None` for the step that `latest` named, and up to 30% of a finished ledger's results were `None`.

**Cause.** The list of steps and the tree of finished pages lie in other ranges than what they sum up.

**Fix.** `Crew::losses` changes with every reset, and with every restore after one. `latest` checks the parts of each step that was last seen at
another value, and discards broken steps. A ledger has a tree, seats and an end for each value, so its pages are walked again and lost tasks are
handed out. The unit tests fail on the old code.

**Cost, limits and options.** A mark in the ledger's header was the first idea, but the header can be lost too. The check reads whole steps, in each
process that finds them unchecked, and on a snapshot always. A guest's view can be a second old. Not handled: a lost header in a job of another size
than the one that opened the ledger, which would derive another page size.

A tester also saw, and nobody has followed up: a retired ledger whose header was reset gives a progress of 0, and hands its tasks out again if its seals went too.
