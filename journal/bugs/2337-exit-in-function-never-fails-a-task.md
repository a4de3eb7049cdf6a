# A task that ends Python guests by sys.exit(1) is never set aside

Rank: 3. Status: fixed. Tests: `cases.coordination.exit_in_function_never_fails_a_task`.

**Found by** a model testing the clients and connectors.

**How it showed.** With `max_crashes=2`, one task ended five guests in a row, each of which exited with 1 and never called `close`. Their store was a local variable of `main`
(3 of 3 runs; 0 of 2 with a global one).

**Cause.** Read, and borne out by the control. Python frees the frames of a `SystemExit` before it runs exit handlers. So `_end_guest` in `store.py` takes the guest for one that
was dropped, and closes it in good order. That gives up its seat, and the gateway counts no crash.

**Fix.** A guest that is dropped on the main thread with no Python code running is left to C's exit, which knows the status.

**Test.** With the fix the case exits with 0, with and without `--control` (one run of each).

**Cost.** A guest that a program which embeds Python drops from C stays attached until the exit.
