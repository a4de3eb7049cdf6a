# `serve --stop` took silent servers for ranks that still work, and exited with 0 before the last snapshot

Rank: 1. Status: fixed. Tests: `cases.snapshots.stop_returns_before_last_snapshot_if_nodes_are_silent`.

**Found by** a model testing the fix of bug 741.

**How it showed.** Two of nine servers were paused. `--stop` exited with 0 after 3 s, and the next job started from an older snapshot.

**Cause.** Any rank that was up and unfinished in the view after 3 s counted as working. The council had suspended only one of the two by then.

**Fix.** Ranks count as working only if they and the council's seats answer a dial, and they are still unfinished a second later (`WorkWatch`). The wait begins again when the set of suspended ranks changes.

**Wrong guess.** A slow election. The events show a council that worked, and suspended the second node some seconds after the first.

**Cost.** In a job with working ranks, `--stop` also waits until silent ranks are suspended. It exits with 1 if they are not within 30 s. [Bug 842](842-stop-takes-cut-off-servers-for-workers.md) has since replaced the dials.
