# After two crashes, keys were unusable for as long as their range took to copy

Rank: 2. Status: fixed. Tests: `sim.Fill.*`, `cases/promises/members_pause_in_a_fill`.

**Found** by a model measuring 256 ranks on 16 machines, where it took 33 s and broke promise 5.

**Cause.** A write needs three nodes, and a node could take writes only once it had every row.

**Fix.** New members take the writes first, and get the rows afterwards. See [serve-first.md](../serve-first.md).

**Cost.** One more view for each such failure, and the copy shares its links with the calls that are now served.
