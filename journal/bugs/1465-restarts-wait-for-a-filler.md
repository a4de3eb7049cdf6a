# Restarts in a coded job waited for `recover`, though no key was lost

Rank: 2. Status: fixed, and never released. Tests: `sim.StrandedFiller.*`.

**Found by** searches of seeds; about one coded seed in 20,000 showed it. Some range did not serve 30 s after the dead ranks had been restarted.

**Cause.** Three things waited for each other. A restart with no proof that its old process has ended asks its crew's primaries whether a block needs that process.
A primary that was a filler answered that it could not tell, as the older heads were on a reserve. And a filler gets no rows until its range serves, which needed the restart,
as too few nodes or domains were left. Seed 2564 got there by losing the smaller of two domains during a fill.

**Fix.** While its range does not serve, a filler answers for the heads that it has, and passes the question to the reserves that are up. They count only the fragments that each head is sure of.

**Rejected.** Letting the restart in without an answer could replace a paused process that has a last fragment. Filling a range that does not serve would change the rules that the model of fills has checked.

**A case that looked the same.** In seed 10^15+60005464 seven of ten nodes lost power, and a key's last acknowledged block could not be read without them. The restart was right to wait and ask for `recover`.
But an erase of that key was in the primary's tail, so the simulated user saw no lost key and never acted. It now also acts if a primary's committed block is lost. Another model checked that change, and agreed.

**Cost.** A reserve reads all of the range's heads at each question, five times a second for each waiting restart.
