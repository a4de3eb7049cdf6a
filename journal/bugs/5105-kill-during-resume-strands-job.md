# A job that was ended while it loaded its snapshot was refused ever after

Rank: 2. Status: fixed. Tests: `cases.hosts.kill_during_resume_strands_the_job`, `batch.GoingBack.AStoreThatWasSealedInItsRestoreHasLostNothing`.

**Found by** a model testing jobs on stand-ins for ssh, PBS and Flux.

**How it showed.** Each later launch said that acknowledged writes may be missing, though no member had started.

**Cause.** `serve` obeyed SIGTERM at once in `open`, and a store that had made a claim counted as one with writes.

**Fix.** `serve` outlasts the hold there too. The saver seals the store. If the view is sealed while it still restores, no write was or will be taken, and the saver notes that in the claim and in the launch's notes.

**The limit.** A SIGKILL during a restore leaves no such proof. The next run is refused, and names the snapshot.
