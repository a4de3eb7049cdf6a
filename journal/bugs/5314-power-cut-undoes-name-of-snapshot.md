# On Lustre a power cut just after a reported save can leave it under its partial name

Rank: 1. Status: fixed. Tests: `cases.snapshots.power_cut_undoes_name_of_snapshot`.

**Found by** a model that compared release 0.7.0 with the sources of file systems.

**How it showed.** It was only read. On a stand-in that follows Lustre's client, the rename was never committed, and the next reader got the older snapshot. Lustre itself was not run.

**Cause.** Since 2.16 the client asks the metadata server to commit only at a regular file's first sync, and never for a directory.

**Fix.** After the rename, a save makes an empty file in the snapshot, syncs it and removes it. At first that lay beside the snapshot, where a kill left a file that passed for a partial save, as `save_is_killed_at_each_file_operation` showed. Syncing the manifest again would not do, as that is its second sync. `syncfs` would wait for every other writer of the file system.

**Cost.** One more sync for each save.

BeeGFS has no call by which a client commits a name, so no client can mend it there. The manual says what to do.
