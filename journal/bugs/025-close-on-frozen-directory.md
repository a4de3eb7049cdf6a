# With `HOLDFAST_DIR` on a frozen file system, `close` outlasted its timeout

Rank: 3. Status: fixed. Tests: `api.Close.KeepsToItsTimeoutWhileTheDirectoryHangs`.

**Seen** once by a model testing with `fsfreeze`: a timeout of 5 s took 20 s.

**Cause.** A rank that stops waits up to 20 s for the job's last record to be written, whatever the timeout.

**Fix.** That wait ends with `close`'s timeout. The job has closed by then, so `close` succeeds, and the record is written when the file system allows. Freeing
the store does not wait a second time.

**Test.** It blocks the thread that writes the log and the record. We did not freeze a real file system again.
