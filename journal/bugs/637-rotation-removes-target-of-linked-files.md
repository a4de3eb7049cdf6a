# Rotation removes a snapshot whose files a kept one links to, as after `cp -rs`

Rank: 1. Status: open. Tests: `cases.operator.rotation_removes_target_of_linked_files`.

**Found by** a model that tried to break the fix of bug 631.

**Cause.** `prune` compares directories, not their files.

No fix was tried, as there was no time left to test one. It could compare where the manifests lead.
