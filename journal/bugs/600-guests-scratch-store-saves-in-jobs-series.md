# A guest's scratch store saved in the job's series, and the next job started from it

Rank: 1. Status: fixed. Tests: `cases.series.guests_scratch_saves_in_jobs_series`.

**Found by** a model that tried to break the fix of [bug 466](466-scratch-store-saves-in-jobs-series.md). e3f1ec6 has it too.

**How it showed.** Servers and a guest shared the manual's settings. The guest opened a store of one rank in another directory, which began with the job's keys and saved among its snapshots. The job then died, and the next one got the scratch store.

**Cause.** `open` looked only at the stores that the process had opened, not at the one that it was attached to.

**Fix.** A guest of the job in `HOLDFAST_DIR` counts as having that store open. It learns the job's series from the view that it fetches anyway.

**What failed.** The first try gave the guest a place but put it in no list, as the only list was that of ranks to hand over at exit. It also guessed the job's series from the guest's own settings,
which would have stopped a store with a series of its own from saving. The case checks that such a store saves.

**Cost.** None. A process that is neither rank nor guest of the job cannot tell, with no launcher, that its store is a private one.
