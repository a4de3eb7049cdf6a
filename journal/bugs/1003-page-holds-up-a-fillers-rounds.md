# A lost page of rows held up a filler's rounds

Rank: 2. Status: fixed, and never released. Tests: `sim.Learner.OneThatLosesLargePacketsIsPassedOver`.

**Found** by that test while fills were being built: a get failed where the path to the filler lost large packets.

**Cause.** A page of up to 16 KiB took the connection for small messages, to save a dial. A learner is in no round while it is sent rows, but a filler is.

**Fix.** An urgent page with over 1 KiB of rows takes the bulk lane.

**Cost.** A dial for the fill of a very small range. No call waits for it.
