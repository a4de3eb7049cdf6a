# If all ranks died over two lost nodes, only one moved to a spare

Rank: 2. Status: fixed. Tests: `cases.respawning.two_lost_nodes_that_kill_all_ranks`.

**Found by** a model testing the operator's tools. It was never released.

**How it showed.** The move threw `vector::_M_range_check`, and the job stood still until `open` timed out.

**Cause.** The move's note named each rank's process from the store's view, and a dead store has none. So the moved ranks were not noted as waiting, and the second node waited for them.

**Fix.** Without a view the note names only the rank.

**Cost.** None.
