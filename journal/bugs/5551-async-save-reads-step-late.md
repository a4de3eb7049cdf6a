# An `async_save` whose step was a tensor stored its state under a later step

Rank: 1. Status: fixed. Tests: `cases.torch.async_save_reads_its_step_late`.

**Found by** a model testing PyTorch jobs.

**How it showed.** The save succeeded, and its step was not there.

**Cause.** The writer kept the caller's object, and read it at each put.

**Fix.** It takes the number when it is made.
