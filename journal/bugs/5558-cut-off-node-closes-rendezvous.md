# A node that had been cut off closed torchrun's rendezvous for all

Rank: 2. Status: fixed. Tests: `cases.torch.cut_off_node_closes_rendezvous`.

**Found by** a model testing PyTorch jobs.

**How it showed.** The healthy nodes exited at their next restart.

**Cause.** torchrun calls `shutdown` however an agent ends, and that call was retried until the link was back.

**Fix.** `shutdown` closes only if the training has ended, well or badly.
