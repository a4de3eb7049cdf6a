# After one PyTorch save had failed, all later ones ended `Full`

Rank: 2. Status: fixed. Tests: `cases.torch.refused_steps_block_later_save`, `cases.torch.failed_save_leaves_later_saves_full`, `cases.torch.refused_save_of_different_steps_leaves_parts`.

**Found by** a model testing PyTorch jobs.

**How it showed.** In a store with the advised room, the trainers went on to the next steps, as the manual allows, and none could be saved.

**Cause.** The failed step's parts stayed until `keep` higher steps were whole, and those did not fit beside them.

**Fix.** Before it plans a save, PyTorch's coordinator gives up those whose thread has ended or has gone on. The core cannot guess this, as another kind of writer may yet repeat its put.
