# A member that was given up with its node left the others' work unsaved

Rank: 1. Status: fixed. Tests: `cases.hosts.member_lost_with_its_node_leaves_store_unsaved`.

**Found by** a model testing jobs on stand-ins for ssh, PBS and Flux.

**How it showed.** Four members finished, and no snapshot had their results.

**Cause.** The save depended on a flag that only some ways of giving a member up set.

**Fix.** The store is saved if any member's code is not 0, and the flag is gone. That save is sealed, so the same job can resume from it.
