# With no failure, a block's put that has taken effect is not answered if other ranks finish meanwhile

Rank: 2. Status: open. Tests: `cases.coding.put_hangs_when_other_ranks_finish`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** 64 ranks on 16 nodes hold blocks in three fifths of their budgets. Most of them end with `leave`, as an exit does, over three seconds, while a fifth go on overwriting four blocks each. The ranks that stay fill up with what is handed over. Some of their puts then hang for all of retry_for and end Unknown, though a get returns the new value and its keepers are up. The leavers wait for those ranks, so the job's end waits for all of retry_for too. A job of 224 ranks, each of which put one last block and left, did the same on busy processors.
Breaks docs/api.md (with retry_for the library settles a write, and Full comes at once) and docs/guarantees.md (every key is writable within 30 s, here with no node dead).
It is a race, so the script makes up to eight jobs. With --control the others call `close`. Needs 3 GB.

**Cause** (read; `locate` showed the committed head): HeldAnswers::must_wait (src/replication/held_answers.cpp) holds the answer until the head is safe. Keepers that are leaving do not count, although they stay for as long as the block needs them, and the rewrite finds no room. Only a settle is excused after a failed rewrite, and a patient write is sent again as a write until its time is up.
