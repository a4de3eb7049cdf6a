# `holdfast sim ensemble` reports a mixed step in about 1 seed in 100

Rank: 1. Status: open. Tests: `cases.ensemble.simulated_steps_are_mixed`.

**Found by** the simulator, in 3 of 300 fresh seeds and 2 of 130 others, while the ledger was being fixed. Three still fail: 3831011 and 3831051 with "step N is mixed", and 3832253 with "parts from
both sides of a restart". The first two are of models that do not call `resume`.

**Not traced.** Seed 3831011 has only one part, so the check itself must be wrong there. It takes a step for unchanged if two reads give one version, though they may be of two saves' keys. The others
may be that too, or [bug 189](189-first-step-in-another-order.md) and its kin, or new. They count as wrong answers until that is known.
