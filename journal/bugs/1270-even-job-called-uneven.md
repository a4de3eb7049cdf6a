# `open` told a job of equal nodes to make its nodes equal

Rank: 3. Status: fixed, and never released. Test: `Capacity.OfEqualNodesIsNotCalledUneven`.

**Found** by a model that ran a job of five equal nodes. 25 of the 80 even jobs in the test got that advice.

**Cause.** The store's capacity was compared with all ranks filling up together. If the nodes are not a multiple of the copies, some ranks hold more ranges than others on any hardware.

**Fix.** It is compared with that of as many equal nodes, in as many equal domains.

**Cost.** The first rank lays out a second job at start-up, if the first comparison shows a shortfall.
