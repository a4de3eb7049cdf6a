# On links of 10 Mbit/s or less, a get of a coded block can time out in an idle job

Rank: 3. Status: fixed. Tests: `sim.SlowGets.TheThirdGetOfABlockWorksAsTheFirstTwoDo`, `sim.SlowGets.TheFirstGetOfABlockWorksOnASlowLink`.

**Found by** a model scripting bug 1744, in the simulator only.

**How it shows.** Sixteen nodes have links of 8 Mbit/s, of which a block of 859 KB needs 0.81 s. A rank gets it every 5 s. The third get ends `Unavailable`.
On links of 5 Mbit/s a rank's very first get does too, though the next takes 1.3 s. That is the same at 1a94ae0c.

**Cause** (traced at 10 Mbit/s). Three reads make a block hot, so its primary gathers it, and it crosses two slow links one after the other.
And a rank's first gather knows no usual wait. `Gather::replace_late_rows` passes over every keeper after 30 ms, though their pieces are only queueing at its own port, and those bytes are wasted.

**Fix** of the third get. Reads that are seconds apart no longer make a block hot.

**Fix** of the first. A keeper is held against the time that the gather's first bytes took, up to 0.1 s. That get failed in 8 of 12 seeds, and now in none.
