# A step could not be loaded into a tensor subclass that wraps its values

Rank: 3. Status: fixed. Tests: `cases.torch.load_refuses_wrapped_tensors`.

**Found by** a model testing PyTorch jobs.

**How it showed.** `InvalidArgument`, as such a tensor has no memory of its own.

**Cause.** The reader fetched straight into the target.

**Fix.** That path is gone.
