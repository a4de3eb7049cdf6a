# After one start that timed out, the restarts of `--respawn` failed at once with its error, and used up their tries

Rank: 3. Status: fixed. Tests: `cases.respawning.failed_start_uses_up_all_respawns`.

**Found by** a model testing the operator's tools.

**Cause.** Rank 0 lingers after a failed start, so that all ranks learn the reason. Quick restarts registered with it, and learnt it again.

**Fix.** A restart does not register at a meeting that had failed before it came. A rank in its first life still does, as it may only be late.

**Cost.** None.
