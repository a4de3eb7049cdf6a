# Ctrl-C did not end some calls with `retry_for`, and gave `SystemError` in `submit`

Rank: 2. Status: fixed. Tests: `cases.processes.ctrl_c_with_retry_for`.

**Found** by a model testing the clients.

**Cause.** A guest fetched the view with one call of up to `retry_for`, which never asked whether to stop. `Queue.submit` did not look for a pending exception
after a success.

**Fix.** The caller waits for the view in slices, as for other calls. Our first fix repeated calls of 2 s, which a large view
on a slow link would never have finished. `submit` checks its result like every other call.

**Test.** The case fails on e3f1ec6 and passes now.
