# Ranks that took a member over while no rank was down mixed two lives

Rank: 1. Status: partly fixed. Tests: `cases.ensemble.calm_ranks_mix_two_lives`, `cases.ensemble.early_takeover_mixes_two_lives`.

**Found by** a model that tried to break [the new rule of checkpoints](../checkpoint-lives.md) on real processes. Its script showed the fault on that
code, and passes now.

**Cause.** Silent tickets of ranks were ignored while the view had not changed, even if the new ranks had looked after the old one's put.

**Fix.** Such a late look now always counts. `survive.f90` has gained the barrier that this needs when it has more ranks than parts.

**Cost, limits and options.** A program with no barrier, in which some ranks look and never put, can now get `Conflict`. **Still open:** if all four
look before any puts, the calls are those of a model whose other ranks only read, and pass.
