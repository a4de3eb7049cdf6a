# A second job takes the series of a healthy one whose directory it cannot see

Rank: 1. Status: open. Tests: `cases.series.unseen_healthy_job_loses_its_series`.

**Found by** a model testing the fixes of series and recipes.

**How it showed.** The second job opens at once. The first's `status` says SAFE, and it can never save there again, in 4 of 4 runs and 0 of 3 controls. At 1a94ae0c the two shared the series unawares. The promise: a second store fails in `open`, unless the first is silent for 5 s.

**Cause.** `still_saves_in` takes any failure of `attach` for the store's end, as with a `HOLDFAST_DIR` on its nodes' own disks. The store looks for a successor only when it saves, which may be at its `close`, when the advice to save elsewhere comes too late.

**Also across an upgrade.** A live job of 1a94ae0c speaks another protocol, so an upgraded one is let into its series at once. The old job has no fence, so both close well, and the next run lacks the new one's data: 3 of 3 runs, and 0 of 3 controls. That needs two builds, and has no case.

**Across the upgrade** it loses data. A running job of 1a94ae0c speaks another protocol, so it passes for ended, and it does not heed the fence. Both jobs closed well, and the next run lacked the new one's data. That needs two builds, and has no case.
