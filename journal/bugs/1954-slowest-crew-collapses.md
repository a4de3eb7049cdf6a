# In a large job, the slowest crew stopped all writers

Rank: 2. Status: fixed. Tests: `sim.CrowdedCrews.*`.

On 16,000 real ranks, puts failed for 120 s while most machines were idle. No answer was wrong.

**Cause.** Writers collected at four slow crews, whose primaries began all their blocks at once and finished few.

**Fix.** A range of a large job takes blocks from two nodes at a time. See [crowded-crews.md](../crowded-crews.md).
