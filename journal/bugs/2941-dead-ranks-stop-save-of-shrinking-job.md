# After two ranks have crashed, leavers shrink a job to one node with no save

Rank: 1. Status: fixed. Tests: `cases.snapshots.dead_ranks_stop_save_of_shrinking_job`.

**Found by** a model testing the operator's tools.

**How it showed.** Two of seven ranks crashed, and the job became `SAFE`. Four left, and went once `recover` had named the dead. No snapshot was saved, also in the next 10 s, so the death of the last rank lost every key. That was so in 3 of 3 runs, in 0 of 3 controls with one early crash, and at 1a94ae0c. The promise: a job saves before ranks that leave shrink it to two nodes, or one.

**Cause** (read, not proved by a fix). `nodes_left_in` (`leavers.h`) counts every rank that is not leaving, dead ones too. So with crashed ranks on two nodes, neither `Autosaver` nor `Closer::await_end` ever sees fewer than three.

**Fix.** Once any rank is leaving, `nodes_left_in` counts only ranks that are up.

**Cost.** A job with leavers also tries a save when a failure leaves fewer than three other nodes up.

**Since then** that save is gone. [The leavers that writes need serve on](../only-recover-lowers-the-floor.md), and save the job when the last rank dies. The case demands that.
