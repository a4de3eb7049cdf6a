# Trainers with new ranks resumed from nothing

Rank: 1. Status: fixed. Tests: `cases.torch.renumbered_trainers_resume_from_nothing`.

**Found by** a model testing PyTorch jobs.

**How it showed.** `resume` gave None, though a step was saved.

**Cause.** The rank and size were those of the group at construction.

**Fix.** Each resume asks for them, so their number may change too.
