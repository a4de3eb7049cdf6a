# The emergency save missed a store that met outside the launch's directory

Rank: 1. Status: fixed. Tests: `cases.hosts.cancel_misses_store_in_other_directory`.

**Found by** a model fixing [bug 5103](5103-cancel-saves-nothing.md).

**How it showed.** A wrapper gave the ranks another `HOLDFAST_DIR`.

**Cause.** The save looked only in the launch's own.

**Fix.** It saves each open store of all the ranks that they have reported. Of those with no series of their own, only the first is saved. A first form read only the reports in the directory, and the case failed: such a store tells only its task.
