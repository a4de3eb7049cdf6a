# With no failure, a block's put that has taken effect is not answered if other ranks finish meanwhile

Rank: 2. Status: fixed. Tests: `cases.coding.put_hangs_when_other_ranks_finish`, `sim.KeeperExits.ACommittedPutIsAnsweredThoughItsKeepersLeaveAndNoRewriteFits`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** 64 ranks on 16 nodes hold blocks in three fifths of their budgets. Most of them end with `leave`, as an exit does, over three seconds, while a fifth go on overwriting four blocks each. The ranks that stay fill up with what is handed over. Some of their puts then hang for all of retry_for and end Unknown, though a get returns the new value and its keepers are up. The leavers wait for those ranks, so the job's end waits for all of retry_for too. A job of 224 ranks, each of which put one last block and left, did the same on busy processors.
Breaks docs/api.md (with retry_for the library settles a write, and Full comes at once) and docs/guarantees.md (every key is writable within 30 s, here with no node dead).
It is a race, so the script makes up to eight jobs. With --control the others call `close`. Needs 3 GB.

**Cause.** `HeldAnswers` held the answer until the head was safe. Keepers that were leaving did not count, although they stay for as long as the block needs them, and the rewrite found no room.

**Fix.** Keepers that are leaving count for the answer, if no keeper of the head has failed. A range lets a leaver go only while all its heads, those in its tail included, are safe without any leaver.
So without a failure, the keepers that it has not let go are always enough. The block is then as safe as one that was acknowledged a moment earlier.
The case's eight jobs now pass.

| Not chosen | Why |
|---|---|
| Count every leaver that is up | One may have been let go before another keeper crashed, and be about to exit |
| Answer once the rewrite has failed, as for a settle | It would acknowledge a block that crashes have made unsafe |
| Remember which leavers were let go | Each leave of a holder begins a new generation, whose primary would not know |

If a keeper fails during the put and no rewrite fits, the put still ends `Unknown`. That is the true answer: it has happened, but is not as safe as promised.

The simulator's rule for acknowledged puts counted no leaver. It now leaves out exactly those that the range has told to go, which it sees in their messages.

**Cost.** None for a head that is safe.
