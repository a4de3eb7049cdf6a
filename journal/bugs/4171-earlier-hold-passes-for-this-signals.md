# After a warning, Slurm's SIGTERM passes the gate before the rank is guarded

Rank: 1. Status: fixed. Tests: `cases.snapshots.earlier_warning_lets_sigterm_pass_the_gate`.

**Found by** a model testing the fix of [bug 3842](3842-untraced-rank-ends-before-emergency-save.md), which had left it.

**How it showed.** Tasks passed a warning on. Later Slurm signalled the ranks itself, and their handlers called `_exit` before the slow tasks had traced them. The job had no emergency save.

**Cause.** A rank counted only the holds whose signal had stopped at its gate. So it took the warning's hold for one that had come and gone with the new signal. An ignored warning did the same.

**Fix.** The gate's thread counts the holds that have ended, whenever no signal is on its way.
