# With cached plans, a save of different steps reported success

Rank: 1. Status: fixed. Tests: `cases.torch.checkpoint_is_mixed_or_not_resharded`.

**Found by** a model testing PyTorch jobs, before any release had it.

**How it showed.** Under `enable_plan_caching`, trainers that gave different steps all returned from `save`, and no step was whole.

**Cause.** The step travelled in each trainer's plan, which PyTorch replaces by an empty one when it is cached.

**Fix.** It also travels with the results, and is checked before the metadata is put.
