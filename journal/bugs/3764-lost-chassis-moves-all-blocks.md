# A chassis that dies and restarts makes the job send 26 times the bytes that it held

Rank: 3. Status: fixed. Tests: `cases.noise.lost_chassis_moves_all_blocks`, `sim.LeastRepair`.

**Found by** a model testing freezes and repair, at 3d83c52e.

**How it showed.** Four of 32 idle nodes, which held 71 MB, were killed. Repair sent 13.3 times that, and 26.4 times with their restart. Whole copies send 1.1 and 2.1 times.

**Cause.** A block that lacks two keepers is gathered, coded afresh and scattered whole, and again when the keepers are back.
[coding.md](../coding.md) gives 4.5 to 5.3 times, as it counts neither the fragments nor the return.
Rebuilding only the missing rows would send about 7 times the lost bytes (calculated).

The [scoreboard](../scoreboard.md) measures it in `chassis-restart`, `sim-five-percent` and `sim-cabinet`.

**Fix.** The blocks stay as they are while they are safe, and restarted keepers are sent only their own rows. [repair.md](../repair.md) has the figures. A cabinet of a large job still has all blocks rewritten.
