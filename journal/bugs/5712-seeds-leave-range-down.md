# Some seeds leave a range down for 30 s, or waiting for a silent rank

Rank: 2. Status: open. Tests: none yet.

**Found by** the seed search. None of these has been shown on real processes, and the seeds hold only for the builds that ran them.

| Seed | What happens | Cause |
|---|---|---|
| 5000000002069980, at 5723b075 | A range is [down for over 30 s](../bench-safety.md#seeds) | Not traced |
| 7416053, at 1909273c | A range below the floor keeps a place for a silent rank, and does not copy to one that is up. So it may refuse writes for the whole repair delay | By reading, `Repair::wanted_ranks` asks `view.serves` where it should ask `!awaits_members()` |
| Two bench seeds | Rewrites fail again and again in a full store | Not traced |
