# `recover` declared dead a node that answered, and `--reset-lost` emptied its keys

Rank: 1. Status: fixed. Tests: `cases.recovery.recover_declares_live_node_dead`.

**Found by** a model testing membership.

**How it showed.** Of 81 named nodes the last still ran. It was declared dead, and a key whose last copy it had became "not found".

**Cause.** The rank that ran the recovery probed at most 640 ranks, and its budget for dials let far fewer through when they were silent.

**Fix.** The command itself dials every named rank, three times, 512 at once (`directory/answering_ranks`). The rank still probes those that
it has links to, and eight more nodes. The case failed before and passes now.

**Cost.** `recover` takes 1.5 s more for each 512 silent ranks.
