# A store that a child's finalizer opens exits with 0 after a failed put

Rank: 1. Status: fixed. Tests: `cases.checkpoints.some_way_out_hides_a_failure`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** The step was missing, and the child of multiprocessing exited with 0.

**Cause.** That store closes in the last pass over the finalizers, so the one that it adds to change the status never runs.

**Fix.** Such a store gets a closing thread, as one of a late thread does.

**Test.** The table's way `child_finalizer` exits with 0 and no step at 1a94ae0c, and passes with the fix.

**Cost.** None known.
