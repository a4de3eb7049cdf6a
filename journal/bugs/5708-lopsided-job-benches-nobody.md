# In a job whose nodes are mostly in one domain, every small call waits for a late holder

Rank: 3. Status: open. Tests: `cases.noise.lopsided_job_benches_nobody`.

**Found by** a model testing the core on real processes, at f119590d.

**How it shows.** Twelve nodes lie in domains of nine, two and one, with four copies. Each time that a holder freezes for 0.2 s, a put of its key takes as long. With three domains of four it does not.

**Promise.** With four copies and five more nodes, small calls go on without a late holder.

**Cause** (read). `notaries_for` allows at most three of the five notaries in one domain, and none on a holder's node. Only one node outside the large domain is left, so no range gets a roster. Neither `plan` nor the log says so.
