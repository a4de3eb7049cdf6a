# On a disk that was slow but never stopped, a job closed without its last snapshot

Rank: 1. Status: fixed. Tests: `cases.snapshots.one_sync_hides_progress`.

**Found by** a model testing snapshots.

**How it showed.** The files needed 11 minutes to sync, and each try was given up after ten.

**Cause.** A file was synced once, at its end, and time in that sync showed no progress.

**Fix.** A file is synced in steps as it grows. See [slow-saves.md](../slow-saves.md).
