# Where `link` makes a symbolic link, a job closes with 0 and no kept snapshot can be read

Rank: 1. Status: fixed. Tests: `cases.snapshots.link_that_makes_a_symlink_breaks_snapshots`.

**Found by** a model that compared release 0.7.0 with the sources of file systems.

**How it showed.** BeeGFS does that with `sysCreateHardlinksAsSymlinks`. On a stand-in, rotation removed the files that both kept snapshots led to. BeeGFS itself was not run.

**Cause.** A `link` that succeeded was believed.

**Fix.** That of [bug 5303](5303-rotation-breaks-snapshots-that-share-a-link.md). There, every save writes all blocks.
