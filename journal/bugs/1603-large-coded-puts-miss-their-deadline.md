# A large put that fitted its deadline in whole copies can miss it when it is coded

Rank: 3. Status: open. Tests: `cases.coding.large_put_misses_its_deadline`, and the scenario `shaped_blocks`.

A model checking the promises found that `shaped_blocks` fails with coding. It keeps links of 2 Gbit/s busy on 8 nodes, and demands that some put above 32 MiB succeeds.
No answer was wrong, and refused puts never appeared.

| Puts that succeeded, of those that did or ran out of time, in three runs | Whole copies | Coded as 4+4 |
|---|---|---|
| 8 to 16 MiB | 77 of 89 | 35 of 64 |
| 16 to 32 MiB | 32 of 34 | 12 of 28 |
| 32 MiB or more | 18 of 38 | 4 of 34 |

In a calm job on 500 Mbit/s, 64 MiB took 1.3 to 1.4 s in whole copies, 1.9 s as 10+6, and 2.2 to 2.4 s as 4+4. A put has 1.6 s.

**Cause.** Whole copies pass along a chain, so each link carries the block once. A coder sends all fragments itself, which is up to twice the block.
Whether that explains all of the table was not traced.

**What helps.** With `retry_for` the put goes on from the bytes that arrived. A fix would let the writer send only the data rows, and have another rank make the parity.
