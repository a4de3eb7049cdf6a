# Guests that were only cut off counted as crashed, and failed an innocent task

Rank: 3. Status: fixed. Tests: `cases.coordination.cut_off_guests_fail_a_task`.

**Found by** a model testing the ensemble calls under faults, before any release had failed tasks.

**How it showed.** Two guests in turn claimed a task, and lost their network for 5 s with a call under way. Every loop over the ledger then raised `TaskFailed`.

**Cause.** A gateway took any connection that ended without notice for its guest's crash. That included one which its own kernel had given up after 2 s without an acknowledgement.

**Fix.** Only a close or a reset from the guest's host counts. A connection that timed out is a silence, which never fails a task.
