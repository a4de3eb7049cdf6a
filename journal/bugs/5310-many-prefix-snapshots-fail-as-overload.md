# When many members archive their prefixes at once, the later saves fail on a healthy job

Rank: 3. Status: fixed. Tests: `cases.snapshots.many_prefix_snapshots_fail_as_overload`, `snapshot.Save.WaitsPastItsPatienceWhileOtherSavesHaveAllCuts`.

**Found by** a model testing snapshots, in release 0.7.0.

**How it showed.** Of 240 saves to a slow disk, those that found no free cut for 60 s failed, and blamed an overload.

**Cause.** A range keeps 64 cuts, and its answer `Full` counted as a failed attempt.

**Fix.** Such a save gives back the cuts that it got, rests, and tries again. See [the decision](../lanes-for-saves.md).
