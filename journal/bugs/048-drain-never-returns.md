# `drain` never returned if another node had lost most of its ranks

Rank: 2. Status: fixed. Tests: `cases.leaving.drain_never_returns`, `membership.View.GrantsDrainsOnlyWhileEveryRangeCanHaveAllItsCopies`.

**Found by** a model testing membership.

**How it showed.** The drain was accepted, and then waited for fourth copies that were never made.

**Cause.** It counted a node that placement spares, as it has lost over half of its ranks.

**Fix.** The limit uses placement's own rule for such nodes, so that drain is refused. If nodes fail during a drain, it waits only for as
many copies as are possible. The case failed before and passes now.
