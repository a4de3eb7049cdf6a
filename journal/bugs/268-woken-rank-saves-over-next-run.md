# A woken rank of a dead run recovered by itself, and saved its old data as the newest snapshot

Rank: 1. Status: fixed. Tests: `cases.series.woken_rank_saves_over_next_run`.

**Found by** a model that tried to break the fix of [bug 260](260-one-death-costs-last-snapshot.md). It came with that fix, and was never released.

**How it showed.** A rank hung in `close`, the others were killed, and the job was run again to its end. The rank woke and saved, so the third run lacked all of the second.

**Cause.** An operator who runs `recover` knows that the job has not been run again. The rank did not ask.

**Fix.** It does not recover if another launch has saved in its series since it began. Its `close` then fails.

**What was considered.** Refusing every save in that case would stop both of two live jobs that share a series by mistake.

**Cost.** None is known.
