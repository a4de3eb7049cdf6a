# From a login node, `holdfast serve --stop` exits with 0, in silence, though the last snapshot failed

Rank: 1. Status: fixed. Tests: `cases.snapshots.stop_from_login_node_hides_failed_last_save`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** The snapshots' file system goes away, so the last save fails for 20 s and every server exits with 1. `--stop` waits all that time, and then succeeds if its host is not that of the job's record.
Promise: docs/command.md, "`serve --stop` ... closes the job, and fails if its last snapshot does".

**Cause,** at 1a94ae0c, confirmed by the fix: await_last_snapshot in cli/serve.cpp looks every 100 ms, and so nearly always misses the view with the failure. check_last_snapshot then cannot open the series, and returns at `record.host != core::host_name()` ("This host may lack that file system") without asking the servers' note, as it does on the job's own host. Control: the same fault, but `--stop` runs under the job's own host name, and fails.

**Fix.** The job's record has the last snapshot's fate, and `--stop` goes by that, or by the series. With neither it fails. The test of the host's name and the servers' note are deleted. See [One verdict](../one-verdict-for-every-end.md).

**Test.** The case exits with 1 at 1a94ae0c. With the fix it exits with 0, with and without `--control`.

**Cost.** If nothing is on record, `--stop` waits 10 s before it fails, and not 3 s.
