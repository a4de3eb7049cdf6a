# Ensemble calls: dead writers, speed, and a ledger's end

Supersedes in part [ensemble-calls.md](ensemble-calls.md), which left a dead writer's chunks to the key's next write.

## Finding a dead writer's chunks

Giving up an unsealed upload was always safe. What lacked was a way to find it.

| Option | |
|---|---|
| Scan the job after each death | 16,000 ranges, just when the store should send less |
| One list of uploads, or a few | Every rank writes it at each checkpoint |
| Collect during other large puts | Frees nothing once the writers are gone |
| **A note in a slot for each rank. Every 10 s a rank reads its own, and those of the ranks after it that are down** | Kept. Two more round trips for an array above 8 MiB, one get a rank every 10 s, and a sleeping thread |

Nobody knows when a guest dies. So writers renew their notes, and one that stands still for 60 s is abandoned too. 15 s was the first choice, but four
chunks can take that long on a crowded link, and such a writer would begin again for ever. A guest killed at 72 MiB left nothing after 68 s.

The note is written *after* the upload is listed. The other order has a race: of two collectors one pauses while it erases, the other finishes, the writer
begins, and the first then erases chunks that will be sealed.

**The simulator's first two checks could not fail.** With the collector removed they still passed, since another rank soon wrote the same key, and then
because other deaths excused the run. A writer is now killed on a key of its own: 5 of 20 seeds fail without the collector, and none of 150 with it.

Left until the key's next write: an upload whose writer died between sealing and committing, and notes in a snapshot whose slots a smaller job does not have.

## Speed

The old table compared keys with different holders. On the same six keys, at sizes that nothing was tuned to, in C (µs; a busy machine, good to about 15%):

| | Before | After | Cause |
|---|---|---|---|
| `put_array` over `put`, 3 MB | 5,046 over 3,747 | 4,914 over 5,300 | The elements were copied, and then read again for their checksum |
| The same, 100 KB | 320 over 223 | 371 over 420 | Little changed here; the four languages' ratios range from 0.82 to 1.13 |
| Fortran's `get`, 40 MB, over C's | 48,300 over 10,200 | 21,700 over 11,000 | Small pages for the new string. One copy remains |
| A get from `open_snapshot`, small values, in Python | 747 | 11 | It read, checked and decoded the value's whole page. The index now has each value's place and checksum |

A `put_array` of up to 8 MiB also reads the key's list of uploads, beside its put. That costs about 40 µs of processor time, so the smallest arrays reach 80% of a `put`.
The primary could report the size of what a put replaced, and save the read. That was not built: a put that ends `unknown` would lose the report, and with it the old chunks.

## At scale

| | 16,000 ranks, simulated | 1,024 real ranks on 16 machines, at ff6b807 |
|---|---|---|
| A barrier (goal: 250 ms) | 11 ms | 196 ms at the median of 30, and **571** at most |
| Claims, as a share of `put_if`'s speed (goal: half) | 87% | 59 to 64% in three rounds |
| Calls on the busiest key, in the first 640,000 of 40 million tasks | 81 | Not counted |

## A ledger's end

Earlier runs stopped before the tasks ran out. At the end every rank is idle, and climbs to the root of the tree of finished pages. All simulated:

| Ranks | Tasks | Calls on the busiest key |
|---|---|---|
| 1,024 | 200,000 | 6,299 |
| 16,000 | 320,000 | 139,726 |
| 4,000, with one task of 10 s | 16,000 | 220,738 |
| The same, with pauses that grow with the job | 16,000 | 98,758 |

The first three rows are from before that change. It bounds the idle ranks' searches to 2,000 a second, and changes nothing under 1,000 ranks. Its price: where only a few ranks of
16,000 use a ledger, a takeover may wait 16 s. **One key (the root, to judge by the code) is still read several times by each rank at the end.** A whole ledger of 40 million tasks was not
run: the simulator makes about 3,000 of these calls a second at that size.

With four tasks a rank, pages hold one task, and a claim takes nine times as long as a `put_if`: it marks a page, finds the next, makes it and claims.

## Tidewater

Its ledger, retry loop and step key are gone: 361 lines that touched the store became 111. The demo can no longer record the ensemble's calls, which are
inside the library, and repeat there. So each rank makes plain calls beside it, which race on shared keys, and the checker reads those.
