# Ctrl-C of `run` misses ranks that a script starts under `timeout`

Rank: 3. Status: open. Tests: `cases.launching.run_leaves_ranks_under_timeout_running`.

**Found by** a model testing the operator's tools.

**How it showed.** The store ran on with no launcher.

**Cause.** `timeout` makes a process group of its own, and `run` signals only each rank's first.

**Fix.** None has been tried. Signalling every group of its descendants would reach a nested `run`'s servers twice, and a second signal makes those give up their last snapshot.
