# `run` exited with 0 for a rank that had left, and was killed after the store had closed

Rank: 1. Status: partly fixed. Tests: `cases.launching.run_forgives_kill_without_store` (expected to fail), `cases.launching.run_forgives_leaver_killed_after_close`.

**Found by** a model testing the operator's tools.

**How it showed.** Its work after `leave` was never done.

**Cause.** A kill counted as after the close only for a rank that was up in the record.

**Fix.** It also does for a rank that has left its mark as a leaver.

**Not changed.** A kill in a program that opens no store is still forgiven, as [bug 2021](2021-run-succeeds-though-store-was-killed.md) decided.
