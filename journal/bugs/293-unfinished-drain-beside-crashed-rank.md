# A drain that outlasted its command never moved a node's ranks, if one of them had crashed

Rank: 2. Status: fixed. Tests: `cases.leaving.unfinished_drain_beside_crashed_rank`.

**Found by** a model testing the operator's tools.

**How it showed.** The node's other ranks ended `Closed` and stayed down, beside an idle spare.

**Cause.** The supervisor wanted every rank of the node drained or left. No view marks a rank as drained that is gone already.

**Fix.** A dead rank has nothing to hand over, so it does not hold the move up.

**Cost.** None is known.
