# In a restored job a server could swallow its SIGTERM, so the job had no last snapshot

Rank: 1. Status: fixed. Tests: `cases.snapshots.restored_server_swallows_sigterm`.

**Found by** a model testing the operator's tools. It was never released.

**How it showed.** All servers were sent SIGTERM. One ran on, and the kill that followed lost acknowledged writes.

**Cause.** The library's tidying thread scans once in a restored job, and that scan called the program's `interrupted`. In `serve` that takes the signal.

**Fix.** `Session::is_interrupted` asks only on a thread of the program's that is inside a call, whatever code has asked.

**Cost.** None.
