# `drain` expelled the drained ranks' restarts from their spares

Rank: 3. Status: fixed. Tests: `cases.leaving.drain_expels_ranks_from_spares`.

**Found by** a model testing membership.

**How it showed.** Ranks that a supervisor restarted on spares were made to leave about 60 times in 10 s.

**Cause.** The command kept rank numbers, and asked whichever process had them.

**Fix.** A drain names processes, once ([bug 31](031-concurrent-drains.md)). The case failed before and passes now.
