# A snapshot's reader fails once the link that it was opened by is moved

Rank: 3. Status: fixed. Tests: `cases.snapshots.reader_follows_moved_link`.

**Found by** a model testing the clients and connectors.

**How it showed.** After `open_snapshot("latest")`, the link was pointed at a newer snapshot. Every get then failed with "No such file or directory", though the snapshot that
had been opened was intact (3 of 3 runs; 0 of 2 with the link unchanged).

**Cause.** `holdfast_open_snapshot` makes the path absolute, but does not resolve it, and `SavedStore` opens a file by that path for each value.
By reading, `holdfast_source_of` then also gives the newer snapshot's ID, so a Zarr store that is sent to a worker would read that one.

**Fix.** The reader resolves links once, when it opens.

**Cost.** None.
