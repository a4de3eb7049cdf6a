# A replaced member's `serve --stop` closes the store under its successor

Rank: 2. Status: fixed. Tests: `cases.launching.replaced_member_stops_its_store`.

**Found by** a model testing the operator's tools.

**How it showed.** The script of a member ran its model and then `serve --stop`. Its node was cut off for 70 s, and it restarted on the spare. When the node returned, the store closed, the successor got `Closed` at step 306 of 540, and the job failed (one run). The case copies the variables of the member instead, and showed it in 3 of 3 runs and 0 of 3 controls. 1a94ae0c fences no old member. The promise: if the old processes return, their calls end with `Closed`.

**Cause** (read, not proved by a fix). `note_stop` compares only the launch, not the life of the member. It leaves its note before any call, and `stop_servers` attaches without that life.

**Fix.** Under a member's variables, `serve --stop`, `drain` and `recover` first check whether that member has been replaced.

**Test.** The case passes now, also with `--control`.

At first they asked the job, which knew only from the successor's first call. That was [bug 3182](3182-old-member-stops-store-before-first-call.md).
