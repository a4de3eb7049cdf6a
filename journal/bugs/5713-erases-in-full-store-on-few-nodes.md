# Erases in a full store are acknowledged on under three nodes

Rank: 3. Status: open. Tests: none yet.

**Found by** reading. It was in [the leads](../leads.md#from-the-fixes-of-the-known-losses), and the guarantees except it.

**Cause.** A list that is thin for lack of room refuses puts, but lets erases pass, as only they can make room. Such an erase is on fewer than three nodes, so two crashes can undo it.

**Also seen once.** After a full job shrank and all its ranks restarted, one rank stayed at 1.34 times its budget while `status` said `SAFE`. One try with six ranks, of which three left, did not repeat that. It is not traced.
