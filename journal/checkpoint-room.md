# Keeping room for the oldest unfinished step

Only a whole step erases an old one. So writers that ran ahead of a slow one could fill the store, and then nobody could save ([bug 1080](bugs/1080-fast-writers-take-the-slow-ones-room.md)).

Only the last of these was built. The others failed on paper.

| Option | Fault |
|---|---|
| At `Full`, discard the newest unfinished steps | Loses acknowledged parts. If the fast writers have ended, the model's last step is never whole |
| At `Full`, erase the oldest whole step early | Nothing to erase with `keep=1`, or in the first steps |
| A fixed limit on how far a writer may lead | Any limit above 0 is too much for a store of `keep + 1` steps. In an empty store it stops programs that work, such as one that puts part 0 of several steps first |
| Placeholders for the missing parts | Doubles the traffic, and needs their sizes |
| No running ahead in a store that is over half full | Holds a small model back in a large store |
| **Begin a save only if the free memory would hold it and all unfinished ones** | Kept |

## The rule

It is the banker's rule, checked by the writer that would begin a save, and only if an unfinished save already has its part. Writers that stay level, and the slowest, never check.
A writer that skips a step is not ahead either, so a step that will never be whole holds nobody back.

Unfinished saves count in full, although most of their parts are stored. That needs no reads of counters, and leaves about half of the free memory for uneven hashing.
Free memory is the least that up to 16 ranks report. Each is assumed to get its share of a step, and at least 8 MiB of it or the whole.

A step's size is the last whole step's, or the writer's own part times the parts if that is more. Before any step is whole, the missing parts may be far larger. So beyond `keep + 1` saves
the estimate is then multiplied by 8. No rule that lets writers lead can be exact without the sizes: a much larger unseen part can still end `Full`, in a store with under about a tenth to spare.
`resume` then frees the room.

A writer that may not begin waits for the record to change, as long as a plain call may take. Ending `Full` at once would fail a rank that is only a moment early. Waiting for ever would hang the survivors of a dead writer.

## Measured

One run each, on real ranks with `retry_for=15`. The slow rank took 0.15 s a step and the others no time. Every run saved its last step, and no put ended `Full`.

| Ranks, memory each | Parts in MiB: fast, slow | `keep` | The slow rank stops for 6 s | Largest lead, in steps |
|---|---|---|---|---|
| 6, 64 MiB | 1, 1 | 2 | Before its first put | 5 |
| 6, 64 MiB | 1, 1 | 1 | At step 5 | 5 |
| 6, 64 MiB | 1, 1 | 5 | No | 5 |
| 6, 64 MiB | 0.25, 6 | 2 | No | 5 |
| 6, 24 MiB | 1, 1 | 2 | No | 2 |
| 6, 16 MiB | 0.05, 0.05 | 2 | Before its first put | 26 |
| 6, 400 MiB | 12, 12 | 2 | At step 2 | 3 |
| 24, 64 MiB | 1, 1 | 2 | At step 3 | 4 |

## Cost

A leading writer makes one more round trip a step, or waits 0.25 s if a rank that it asks is paused. A store with under two steps free no longer lets anyone lead, though a lead of one might have fitted.
