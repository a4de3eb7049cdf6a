# A start that failed removed the sign of an unsaved store, and the chain then went back unasked

Rank: 1. Status: fixed. Tests: `cases.series.failed_start_lets_chain_go_back`.

**Found by** a model testing the fix of [bug 5120](5120-chain-goes-back-unasked.md).

**How it showed.** Restarts were rightly refused, or a job named a snapshot that does not exist. The next plain job resumed from the old snapshot, and exited with 0.

**Cause.** Such a start had replaced the dead store's claim by its own, which counted for nothing, as its store had never opened.

**Fix.** A claim that replaces an unsaved one is marked so, and stands for it until its store has a sealed snapshot.
