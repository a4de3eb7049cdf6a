# A job that has lost its series takes it from a healthy later job, once the directory is moved

Rank: 1. Status: open. Tests: `cases.series.ousted_job_takes_archived_series`.

**Found by** a model testing the fixes of series, starts and restarts.

**How it showed.** A paused job lost its series to a second, which closed. A third carried on, and the first woke. When the snapshot directory was moved to an archive, the third job's `close` failed, and the first saved its old state there. It showed in 4 of 4 runs, once more without the script's short pause of the third job, and in 0 of 4 controls. It did not show at 1a94ae0c (one run). The promise: a job that was taken over can never save there.

**Cause** (read, not proved by a fix). `ClaimKeeper::Claim` does not remember `SeriesTakenOver`. Its `seen_` stays old, so the ousted job makes its claim at its next look, while the rightful one waits 1.5 s. The third job does not have it among its `earlier_tenants`, and so yields.

**Fixed in part.** A keeper that has seen the takeover makes no claim again (`cases.series.job_forgets_that_it_was_ousted`).

**Open** if it wakes only as the directory is moved, or another rank takes over the keeping. The fix of bug 2764 stays, as without it any move let a second job in.
