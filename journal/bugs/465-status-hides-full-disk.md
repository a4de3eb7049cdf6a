# `status` exited with 0 though it could not write its report

Rank: 3. Status: fixed. Tests: `cases.launching.status_hides_full_disk`.

**Found by** a model testing the operator's tools.

**How it showed.** With its output on a full disk it printed no error.

**Cause.** It flushed its output without a check, which left nothing for the checked flush in `main` to fail on.

**Fix.** The flush is checked.

**Cost.** None.
