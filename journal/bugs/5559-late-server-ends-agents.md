# One late server ended all of torchrun's agents

Rank: 2. Status: fixed. Tests: `cases.torch.late_server_ends_every_agent`.

**Found by** a model testing PyTorch jobs.

**How it showed.** They exited after 5 s.

**Cause.** They attached with a guest's default timeout.

**Fix.** They wait for `join_timeout`.
