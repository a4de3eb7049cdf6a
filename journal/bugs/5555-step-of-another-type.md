# A step whose tensor had another type than PyTorch's metadata could not be loaded

Rank: 1. Status: fixed. Tests: `cases.torch.step_of_another_type_cannot_be_loaded`.

**Found by** a model testing PyTorch jobs.

**How it showed.** With a planner that casts, or with cached plans after a change of type.

**Cause.** The reader asked for the metadata's type.

**Fix.** It reads the stored type, and `copy_` converts. The case now also demands that the save succeeds.
