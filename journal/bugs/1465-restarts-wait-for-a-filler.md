# After failures beyond the promises, restarts in a coded job can wait for `recover` though no key is lost

Rank: 3. Status: open.

In two coded seeds of 20,000, half of the nodes lost power, and some range did not serve 30 s after their ranks had been restarted.

**Cause, in part.** A restart with no proof that its old process has ended asks its crew's primaries whether a block needs that process. In both seeds some kept answering that they could not tell, as a filler does.
We believe that their fills in turn waited for those restarts, but did not confirm it. The simulated user runs `recover` only when a key is lost.
