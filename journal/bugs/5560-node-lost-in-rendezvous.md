# A node that died while a round formed ended the whole training

Rank: 2. Status: fixed. Tests: `cases.torch.node_lost_in_rendezvous_ends_torchrun`.

**Found by** a model testing PyTorch jobs.

**How it showed.** No worker started for 300 s, and then all agents failed.

**Cause.** The round was completed with the dead node, and the others waited for its keys.

**Fix.** While a round forms, a wait ends once a participant has gone, and the agent joins the next round.
