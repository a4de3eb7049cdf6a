# A rank at its limit of threads cost the job its last snapshot

Rank: 1. Status: fixed. Tests: `cases.snapshots.thread_limit_loses_last_snapshot`, `snapshot.Save.AStalledOrFailingPrimaryCostsNoNewCut`.

**Found by** a model testing snapshots.

**How it showed.** A program's pool filled `pids.max`, and `close` failed on every rank with "cannot start a thread".

**Cause.** The writer started its thread only when it was asked to save, and one writer's failure failed the save.

**Fix.** The thread starts in `open`. If a few writers fail, the asker writes their files. See [slow-saves.md](../slow-saves.md).
