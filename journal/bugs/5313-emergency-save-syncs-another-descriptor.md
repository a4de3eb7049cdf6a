# On BeeGFS an emergency save is called synced while it is in the servers' memory

Rank: 1. Status: fixed. Tests: `cases.snapshots.emergency_save_syncs_another_descriptor`.

**Found by** a model that compared release 0.7.0 with the sources of file systems.

**How it showed.** It was only read. On a stand-in that follows BeeGFS's source, no file was synced, and a power cut left a broken snapshot. BeeGFS itself was not run.

**Cause.** The save opened each file again to sync it. BeeGFS syncs only the session of the descriptor that is named.

**Fix.** The descriptor that wrote a file is kept by the file's name, synced, and then closed. It used to be left open for good.

If a writer dies between the save's appearance and its sync, its descriptor is gone, and its successor opens the file anew. The save checks each file's length, and a restore every checksum, so what is then lost gives an error.
