# After the loss of a domain, bad links keep a job from its last snapshot, and `close` hangs

Rank: 2. Status: fixed. Tests: `cases.links.cut_links_hang_last_snapshot`.

**Found by** a model testing bad links, at 1a94ae0c, once in about 55 tries.

**How it showed.** Twelve nodes in three domains hold blocks. One domain is killed, links 0-6 and 1-7 are cut, and 0-7 resets its connections. `close` did not return in 100 s, and there was no last snapshot.

**Reproduction.** We varied the order of the four faults, and whether small puts came between them. At 1a94ae0c `close` hung for the 60 s that we waited in 4 of 24 runs, three of them with rank 0 suspended and rank 9 leading, as first seen. After the fix those four orders closed, once each. The case kills first, and closes at once.

**Cause** (inferred, not traced). That of [bug 2086](2086-cut-link-after-lost-domain-keeps-blocks-unreadable.md): a primary must gather each block to save it, and was cut from keepers that the blocks could not spare.

**Fix.** Fragments take a [detour](../detours.md).

**Cost.** That of [detours](../detours.md#costs).
