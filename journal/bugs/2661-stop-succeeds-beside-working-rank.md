# `serve --stop` exited with 0 with nothing saved, if one rank ran a program

Rank: 1. Status: fixed. Tests: `cases.snapshots.stop_succeeds_beside_working_rank`.

**Found by** the model that fixed [bug 2542](2542-stop-takes-stalled-server-for-worker.md), by reading.

**How it showed.** A job had three servers and one rank in Python. `--stop` succeeded while the series was empty.

**Cause.** It returned on purpose once ranks seemed to work on, as one of them might be its caller.

**Fix.** It [waits for proof](../stop-waits-for-proof.md), unless a rank of the job is among its ancestors.

**Test.** The case failed in one run before the fix, and passes with it, as does its control. It also runs the command from the working rank.

**Cost.** A script that ends its working ranks only after `--stop` has returned now waits for ever. The command says which rank it waits for.
