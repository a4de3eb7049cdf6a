# PyTorch saves succeeded, could not be loaded, and pushed out the good steps

Rank: 1. Status: fixed. Tests: `cases.torch.cached_plans_save_unloadable_steps`, `cases.torch.save_unlike_its_metadata_succeeds`.

**Found by** a model testing PyTorch jobs.

**How it showed.** With cached plans, one save was refused for a false reason, and all later ones lacked items.

**Cause.** The step travelled in the plan, and came back from the cache. The refusal left the coordinator with plans that no trainer had. Nothing compared the items with the metadata.

**Fix.** Nothing is put into a plan. `finish` checks that each chunk of the metadata was saved, and is large enough. [A save belongs to the life and step that began it](../pytorch-saves.md).
