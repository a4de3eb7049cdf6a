# A large start with one blocked link failed only at its timeout, and named a healthy rank

Rank: 3. Status: fixed. Tests: `cases.startup.broken_link_in_large_start_blames_healthy_rank`.

**Found by** a model that tried to break the wait for a paused rank of [bug 425](425-death-during-open.md), which caused it. It was in no release.

**Cause.** Ranks behind a collector that is ready do not register again, and so passed for paused. The timeout cut the last try short, and its fault replaced the true one.

**Fix.** Only a rank that registers with rank 0 itself can seem paused.

**Cost.** In a job of over 64 ranks, most ranks still fail the start if they are paused in it for over 20 s.
