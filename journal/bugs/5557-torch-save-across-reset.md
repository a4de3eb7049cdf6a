# A PyTorch save succeeded though a reset had taken its step

Rank: 1. Status: fixed. Tests: `cases.torch.torch_save_across_reset_saves_nothing`.

**Found by** a model testing clients and connectors.

**How it showed.** Both trainers returned normally, in 4 runs of 4.

**Cause.** A part's put says only that this part was stored, and `finish` asked no more.

**Fix.** After the last put, `finish` demands a new save of the step, unless `keep` higher steps have pushed it out.
