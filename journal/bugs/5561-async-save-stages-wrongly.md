# `async_save` dropped a conjugate's sign, and refused a `ShardedTensor`

Rank: 1. Status: fixed. Tests: `cases.torch.async_save_drops_sign_of_conjugated_tensor`, `cases.torch.async_save_refuses_sharded_tensor`.

**Found by** a model testing clients and connectors.

**How it showed.** 1-2j was saved, and 1+2j loaded. PyTorch's own writer was right.

**Cause.** Our writer was no stager, so PyTorch 2.13 took its default one, which copies a tensor's storage and not its sign.

**Fix.** It stages as PyTorch's own writer does.
