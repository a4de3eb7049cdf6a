# A series passes a damaged pack on, and removes its last good snapshot

Rank: 1. Status: fixed. Tests: `snapshot.Sharing.UnseenDamageDoesNotPassIntoTheNextSnapshot`, `snapshot.Sharing.AHastySaveThatHasSharedDamageSavesAgain`.

**Found** by a model testing shared snapshots, before any release had them. It changed one byte of a pack and kept the file's date, as a fault of the disk would.
The job, whose memory had the right value, reported four more saves and closed with 0. Neither of the two snapshots that it kept could be read. Before packs, the next save was whole.

**Cause.** A pack was shared on the strength of its length and date.

**Fix.** A writer reads each block back before it shares it, and writes it anew if its checksum fails. A hasty save has no time for that, so it shares nothing. See [the decision](../shared-snapshots.md#a-second-reading).

**Since then** a hasty save [reads them back once it has appeared](5317-emergency-save-rewrites-unchanged-blocks.md), and the newest two of a series [have no file in common](5318-one-damaged-file-breaks-all-kept-snapshots.md).
