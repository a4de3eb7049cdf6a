# A save links and removes only what it has checked to be its own

## The problem

Sharing took a folder for the job's last snapshot if its manifest said so, and a `link` for a hard link if it succeeded. So a view made by `cp -rs`, another user's copy, or BeeGFS left a job with no readable snapshot and the exit code 0
([5303](bugs/5303-rotation-breaks-snapshots-that-share-a-link.md), [5304](bugs/5304-link-that-makes-a-symlink.md), [5309](bugs/5309-other-user-owns-blocks-of-snapshot.md)). Rotation likewise went by names ([5305](bugs/5305-rotation-removes-snapshot-named-partial.md)).

## The choices

They were weighed on paper. Each case was run on release 0.7.0 and on the fix.

| Question | Chosen | Rejected |
|---|---|---|
| Is this link safe? | `lstat` of the new name, after the link | A look at the source first can be raced, and does not show what `link` made. `AT_SYMLINK_FOLLOW` mends only one of the three |
| Whose is it? | The owner of the save's own folder | `geteuid`, as NFS may map the user |
| Is this folder the original? | The manifest's mark is a hash of the launch ID and the folder's inode | Dates: the old test of them caught a copy only by the order in which `cp` took the files. Preferring the older of two equal manifests fails once the original is rotated. A new label file would be copied too |
| Is this file safe to read? | Only a regular file loses `O_NONBLOCK` | A refusal in `File` alone would leave the job's record, which a claim also has |
| Is this sibling a hung mount? | `statx` with `AT_STATX_DONT_SYNC` | A thread with a time limit would leak one thread a save |

Where inodes of folders are not stable, as on some FUSE mounts, nothing is shared. That costs only time.

## A woken rank 0

It discarded a later store's save ([4700](bugs/4700-woken-rank-0-discards-later-save.md)). The plan was to list the partial saves together with the claims.
That breaks the fence: an old store can begin a save after that listing, find its claim still there, and publish after the new store has chosen its snapshot.
So they are still listed after the claims have gone, and one is spared only if its claim exists and was not listed. A unit test has both saves.

## Which snapshot is the base

| Base | Disk for two kept snapshots | One damaged file breaks | Written by a save |
|---|---|---|---|
| The newest, as in 0.7.0 | One copy, and the changes | Both | One period's changes |
| **The one before** | Two copies | One | Two periods' changes, and all for the second save |
| None | Two copies | One | All |

A user who keeps two snapshots wants a second to fall back on, and the manual always asked for that room. So a series that keeps two or more uses the second row ([5318](bugs/5318-one-damaged-file-breaks-all-kept-snapshots.md)).
Snapshots with the user's own names keep the first, as no job removes them. If a series keeps over two and one in the middle is removed by hand, the two chains can merge until their packs are renewed.

## The emergency save

It shared nothing, because it once shared damage and reported success. But it is the one save whose time decides whether writes are lost ([5317](bugs/5317-emergency-save-rewrites-unchanged-blocks.md)).
It now shares with the newest, ignores the limits on shares and waste, appears, and then reads back. The store is sealed and still there, so damage costs only a second save.

The read comes before the sync, since the kernel writes the files out even after a kill, while a second save needs the ranks. The spoiled snapshot stays until the second is there, so a kill in between gives an error and not older data.
It rotates the series once it is synced, as every preemption now makes one, and a store that only `launch` saves would never remove them. It then keeps three in place of two, since the newest two share files.
An ordinary second save would have needed no new request, but every emergency save would then leave two snapshots, and write the small values twice.
