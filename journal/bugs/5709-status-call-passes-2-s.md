# `status()` takes over 3 s while a rank that the job cannot suspend is silent

Rank: 3. Status: open. Tests: `cases.calls.status_call_passes_2_s_beside_silent_rank`.

**Found by** a model testing the core on real processes, at f119590d.

**How it shows.** A job has two nodes, and one pauses. Each `store.status()` of the other then takes over 3 s.

**Promise.** Every function returns within 2 s, unless it takes a longer timeout.

**Cause** (read). `holdfast_status_json` calls `read_job` twice, and each waits a whole call's 1.6 s for the silent rank.

**To try.** One deadline for both readings.
