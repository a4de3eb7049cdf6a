# The simulator objected to a true `Lost`, just after a recovery

Rank: 3. Status: fixed. Tests: `sim.LostUnderOverwrite.IsNotedWhenTheJobGoesBackToASurvivorsView`, `sim.Search.TheSeedThatWentBackToALostBlockIsNoViolation`.

**Found by** a search of seeds. Seed 3681659 fails alike at 3d83c52e. The fault was in the check, and the library is unchanged.

**How it showed.** The check `retry_for` said that a get "gave up after 6.367 s" of its 15. The get had ended `Lost`.

**What happened.** Rank 7 of nine was cut off, and all other nodes then died for good. `recover --accept-old-values` made rank 7 the only holder.
It had the head of the key's block, but too few fragments. So `Lost` was the true answer, and the manual lets that end a call with `retry_for` at once.

**Cause.** The check excuses `Lost` only if it has itself seen a block of the range without enough fragments. It looked at each new view, and at each answer.
Here rank 7 installed the view, answered the get and committed a waiting put of the same key in one turn, so both looks found the new value.
It did not look when it went back to the survivor's view, a second earlier.

**Fix.** It looks then too. The excuse is the same: the check must count too few fragments on the processes that run.

**Test.** Both tests fail before and pass after. The first also shows that nothing is excused while the keepers run.
