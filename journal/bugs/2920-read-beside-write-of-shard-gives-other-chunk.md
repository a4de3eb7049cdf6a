# A read beside a write of the same Zarr shard gives the elements of another chunk

Rank: 1. Status: fixed. Tests: `cases.zarr.read_beside_write_of_shard_gives_other_chunk`.

**Found by** a model testing the clients and connectors.

**How it showed.** One guest rewrote row 0 of a shard, while another read an element of row 2 that was always 6. It got 3 or 5, with no error, in 51 of 300 reads.
The case shows it in 3 of 3 runs, and 0 of 2 without shards. It also shows at 1a94ae0c. The manual says that a shard is one value, and warns only of two writers.

**Cause.** Zarr gets a shard's index, and then the chunk at the offset that it names. `ZarrStore.get_sync` makes each a `get_range` of its own, and does not compare their versions.
A write between them moves the chunks. Zarr's `LocalStore` has the same fault.

**Fix.** `shard_reads.py` remembers the index and version that a task has read. If a chunk comes from another version, it gets the whole shard, and finds the same chunk by the new index.
An index of another layout, or a request for several chunks at once, then raises `Unavailable`.

| Option | Verdict |
|---|---|
| Always raise | A reader beside a steady writer would fail often |
| Always get the whole shard | Shards exist so that a reader moves only its chunk |

**Test.** The case showed the fault for its finder, and passes now.

**Cost.** A read that meets a write moves the whole shard for each chunk.

The fix of its remainder, [bug 3161](3161-read-of-one-shard-mixes-two-writes.md), has since replaced `shard_reads.py`.
