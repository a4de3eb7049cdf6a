# Through a read-only handle, `stat` and the ensemble calls ignored `retry_for`

Rank: 3. Status: fixed. Test: `cases.calls.read_only_handle_ignores_retry_for`.

**Found by** a model [checking a lab's calls](../lab-calls-checked.md).

**How it shows.** While most ranks were paused, slices, `stat` and checkpoints' reads ended `Unavailable` after 1.6 s, with `retry_for=90`.

**Cause.** `SessionClient::retry_for` gave the user's setting to one kind of caller, and the read-only one was added later.

**Fix.** All callers have it but the library itself.
