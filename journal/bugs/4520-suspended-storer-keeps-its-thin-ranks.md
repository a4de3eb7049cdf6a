# Barriers leave out healthy thin ranks while their storer runs but is suspended

Rank: 2. Status: fixed. Tests: `cases.thin.suspended_storer_keeps_its_thin_ranks`.

**Found by** a model testing [thin ranks](../thin-ranks.md).

**How it showed.** One storer was paused three times, each just long enough to be suspended. Its idle thin ranks noticed nothing, but after 3 s `down_ranks` listed them, for as long as the storer's probation lasted. That can be 20 s, or 80 s after an overload.
The manual says that they move.

**Cause.** A thin rank left only a gateway that was late. A suspended one that runs answers on time, but may not report, so its mate found the ranks unclaimed and silent.

**Fix.** A storer that takes no roles, for whatever reason, tells its thin ranks to move to a mate (`ThinWatch::advise`).
