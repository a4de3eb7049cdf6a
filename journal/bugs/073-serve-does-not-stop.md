# `serve --stop` did not stop a rendezvous job, and SIGTERM to all but one hung

Rank: 2. Status: fixed. Tests: `cases.leaving.serve_does_not_stop`, `cases.leaving.serve_all_but_one_hangs`.

**Found by** a model testing membership, and a model testing the operator's tools.

**How it showed.** All five servers still ran 15 s after either.

**Cause.** The stop was a file, which only one host saw. And any one open rank was taken for the saver, which held its close back.

**Fix.** The stop also goes through the council into the view, and the command waits for that. The saver no longer holds its close back, so the guess is gone.

**What was tried or considered.** Sending each rank a close, as `drain` sends a leave, would also have closed ranks that are not `serve`.

**Cost.** None is known.
