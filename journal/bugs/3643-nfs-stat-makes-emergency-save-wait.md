# On NFS, the emergency save waits for the server to take its files

Rank: 1. Status: fixed. Tests: `cases.launching.nfs_stat_makes_hasty_save_wait`.

**Found by** a model reviewing the emergency save for large jobs. The test uses a preloaded library. It was not run on real NFS.

**How it showed.** A file that took over a second to write went at the server's speed, so `KillWait` cut the save short. The job resumed from an older snapshot.

**Cause.** Each writer called `stat` on its own file once a second, to learn whether the save had been given up. Linux's NFS client writes a file's cached pages out before it answers that.

**Fix.** A writer asks about the save's directory instead, and in an emergency save it asks nothing. The case fails before and passes after.
Creating a file and renaming the directory are still requests to the server, but they wait for no data.
