# `serve --stop` exited with 0 though the job had closed without its last snapshot

Rank: 1. Status: fixed. Tests: `cases.snapshots.stop_hides_failed_last_save`, `cases.snapshots.stop_succeeds_without_last_snapshot`, `cases.snapshots.stop_fails_though_last_snapshot_is_saved`.

**Found by** a model testing the operator's tools, and reproduced by the one that fixed it.

**How it showed.** All holders of a range were killed before the stop. The servers exited with 1, and `--stop` with 0, so a script would go on to its next job.

**Cause.** It waited until the job closed or a call failed, and never asked how the save had ended.

**Fix.** It takes the verdict from the last view that it saw. The job often ends before a view has shown one, so it then looks for the snapshot, by the rule that `close` has for a rank that missed the end. It asks for a view before it leaves its note, and waits out 10 s without an answer.

**What failed.** At first a series that could not be read said nothing on any host, which hid a file system that had gone. A tester's script showed that.

The search also failed a good stop, if the servers' script moved the series or they knew it by another path, as a model testing this fix found.
So a server that sees the job close with its snapshot now notes that beside the stop's note, before it exits. `--stop` waits 3 s for that note before it blames the series.
The verdict is not in the job's record, as a new field would make the records of earlier releases unreadable.

**Cost.** A failure may be reported 3 s later. The note comes one call later, or seconds later if no rank answers. Without a verdict, it still exits with 0 on a host that does not see the series and has not written the job's record, and for a job that had ended before.
