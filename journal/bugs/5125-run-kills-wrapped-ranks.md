# On SIGTERM, `run` killed ranks behind a shell at once, and the last snapshot was lost

Rank: 1. Status: fixed. Tests: `cases.launching.run_kills_wrapped_ranks_at_once`.

**Found by** a model testing the operator's tools.

**How it showed.** The next run lacked all 100 keys.

**Cause.** `run` killed a rank's process group as soon as its first process had ended. It also killed a last save that took over 5 s, and said nothing.

**Fix.** It waits for the whole group, and for as long as the store is sealed and saving. A second signal still kills. It says so if the job ends unsaved.
