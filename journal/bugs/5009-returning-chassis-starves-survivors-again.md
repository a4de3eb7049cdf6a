# When a chassis returns to a job with unsafe blocks, the others again lose most of their calls

Rank: 2. Status: open. Tests: `cases.overload.unsafe_blocks_take_down_survivors`, which is expected to fail in most runs.

**Found by** the wide tier. It is a regression since f119590d, and brings back a part of [bug 4220](4220-unsafe-blocks-take-down-survivors.md).

**How it showed.** One of three chassis is cut off for 80 s, under a load that keeps each uplink 80% full. After its return the others' small calls fail for seconds. In the run whose record was read, one key stalled for 34 s. The case reported no wrong answer.

| Build | Small calls served in the worst 5 s, on a machine of 32 cores |
|---|---|
| f119590d, on four cores of its own | 71, 85, 91 and 99% |
| e3c4dd40, beside those | 2, 6, 7 and 17% |
| 65c67ed8, in the wide tier | 3% |
| 61db9387, in the wide tier | Over a third, so it passed |

**Cause.** Not traced. The suspect is the partial fix of [bug 4542](4542-delay-keeps-blocks-unsafe.md), by which repair takes a queue of up to 0.4 s that has lasted for a delay, and stops giving way to it.
But [the same change](../block-levels.md) also made more blocks due for a rewrite. To tell the two apart, make `Congestion::lasting_delay` zero, and run the case on four quiet cores.

**Why the change stays.** Without it, blocks stay unsafe for many minutes under any lasting delay, and a second domain's loss then takes them. This bug costs time, and no data.
