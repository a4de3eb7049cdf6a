# Rotation removed a snapshot whose files a kept one linked to, as after `cp -rs`

Rank: 1. Status: fixed. Tests: `cases.snapshots.rotation_removes_target_of_linked_files`.

**Found by** a model that tried to break the fix of bug 631.

**Cause.** `prune` compared directories, not their files.

**Fix.** It compares the manifests, which covers a link to the directory too.

**Cost.** The source of a copy by hard links, which would be safe to remove, also stays until that copy goes.
