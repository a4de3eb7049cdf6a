# An `async_save` went on after a resume, and mixed two lives in one step

Rank: 1. Status: fixed. Tests: `cases.torch.async_save_outlives_resume`.

**Found by** a model testing PyTorch jobs.

**How it showed.** A later save of that step succeeded, and had one trainer's discarded shard.

**Cause.** A writer put through the handle that the resume had moved to the new life.

**Fix.** Each resume makes a new handle, so older writers get `Conflict`. [A save belongs to the life and step that began it](../pytorch-saves.md).
