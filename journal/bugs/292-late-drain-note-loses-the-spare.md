# A drain that ended after its ranks had moved made the healthy spare count as lost

Rank: 1. Status: fixed. Tests: `cases.leaving.late_drain_note_loses_the_spare`, `cases.leaving.repeated_drain_loses_the_spare`.

**Found by** a model testing the operator's tools. It came with the fix of [bug 155](155-unfinished-drain-never-uses-spare.md).

**How it showed.** `drain` returned, or was repeated, while the restart on the spare had yet to reach `open`. `launch` gave the spare up. With no other,
the job ended with exit code 0 and that rank's work undone.

**Cause.** A drain's note named only a rank. The supervisor removed it at the move, and the command wrote it afterwards.

**Fix.** A note names a process. At a move the supervisor notes which process it has replaced, and notes on that one or earlier ones no longer count,
whenever they are written.

**Cost.** One empty file for each rank that moves.
