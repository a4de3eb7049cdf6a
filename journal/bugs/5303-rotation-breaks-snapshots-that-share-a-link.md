# A save shares a symbolic link in place of a pack, and rotation then breaks every kept snapshot

Rank: 1. Status: fixed. Tests: `cases.snapshots.rotation_breaks_snapshots_that_share_a_link`, `snapshot.Sharing.ACopyOfAnyKindIsLeftAlone`, `snapshot.Sharing.APackThatIsALinkOrThatOthersMayWriteIsNotShared`.

**Found by** a model testing snapshots, in release 0.7.0.

**How it showed.** After `cp -rs` of a snapshot within the series, later snapshots were made of links into the first. The job closed with 0, and neither kept snapshot could be read. A `cp -r` copy was shared too, in one run of three, and so was no independent copy.

**Cause.** Any folder whose manifest had the store's launch ID was a base. `link` does not follow a symbolic link, but the reading back did.

**Fix.** The manifest's mark covers the folder's inode, so no copy is a base. Each new link must be a regular file of the right length and owner. See [the decision](../saves-trust-no-name.md).
