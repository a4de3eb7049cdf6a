# A hop that carried large answers round a cut link kept them without bound

Rank: 2. Status: fixed. Tests: `cases.memory.hop_keeps_answers_without_bound`.

A model that tried to break the fix of bug 107 read 80 values of 8 MiB over a slow link, across a cut. The hop pulled them all at its own speed, and kept each until the reader had it. That was the mistake of bug 99 again: only arriving values were counted.

A hop now carries 32 MiB, or one value of any size, and counts each until its reader has let go. An answer that finds no room for 2 s is refused, as two hops could each be full of blocks for the other. A hop also stops pulling what its reader no longer wants.
The tester saw the script fail before this change. Now no rank grows by more than 32 MiB.
