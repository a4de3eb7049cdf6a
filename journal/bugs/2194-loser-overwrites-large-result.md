# Of two stores that finish one claim, the loser's large result may stay

Rank: 1. Status: fixed. Tests: `recipes.SharedClaim.KeepsTheLargeResultOfTheClientThatWon`.

**Found by** a model testing the recipes, as a lead that it had no time for.

**Cause.** A result above 64 bytes had a key that named only the claim, so a late put replaced the winner's.

**Fix.** The key also has the store's signature, which the finished slot keeps in `lease_ms`. Every earlier release wrote 0 there, which gives the old key.

**Test.** It fails without the fix.

**Cost.** Up to 4 bytes for each such task.
