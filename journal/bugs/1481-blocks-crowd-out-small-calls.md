# On busy processors, bursts and rewrites stalled small calls for up to 7 s

Rank: 3. Status: fixed. Tests: `sim.BusyProcessors.*`.

**Found by** a run of 1,024 ranks on 128 cores. One small call in a hundred went unserved, and some calls took over 2 s.

**Cause.** Only full links slowed blocks, so every rank had one under way at once.

**Fix.** A node's ranks take turns, and streams of blocks rest while small calls are slow. See [busy-processors.md](../busy-processors.md).
