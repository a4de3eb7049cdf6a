# The manual allows saves on a mounted object store, where they cannot work

Rank: 3. Status: fixed. Tests: `cases.snapshots.object_store_fails_save_with_no_advice`.

**Found by** a model that compared release 0.7.0 with the sources of file systems.

**How it showed.** It was only read. s3fs renames a directory file by file, and Mountpoint not at all. On a stand-in for the second, a save failed with only "Function not implemented".

**Cause.** A snapshot appears, and a claim ends, by the rename of a directory. The manual asked only for a shared mount.

**Fix.** The manual names that need, and gives the command that copies a snapshot to a bucket. The error says the same. On s3fs the rename reports success, so only the manual can tell; a snapshot that is caught halfway fails its checks.
