# A filler was listed for log entries that it lacked

Rank: 1. Status: fixed, and never released. Tests: `models.FillModel.*`, and the simulator's durability check.

**Found** by seed 3921 while fills were being built.

**Cause.** A filler had joined after entry 70. The next primary knew only 69 to be committed, so it joined its new members from 70, and had the old filler listed from there too.
That filler was in the pipeline already, past entry 70, and was never sent it.

**Fix.** Every member of the list commits up to each place that the view names, before it takes its role. So no primary begins a copy before one.

**Cost.** None.
