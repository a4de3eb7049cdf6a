# Across one cut link, large gets failed for as long as it lasted

Rank: 2. Status: fixed. Tests: `cases.links.large_get_never_passes_a_cut_link`, `sim.Transfer.ALargeValueIsReadAcrossACutLink`.

A model that checked histories found that a rank could put a large value by a detour, but never read one back.

**Cause.** A large answer went only on the direct link. And a reader that had been offered one waited 3.2 s for its pieces, longer than a get lasts.

**Fix.** A read that is repeated by a detour says so if nothing has come from its primary for 0.4 s (`ReturnPath::by_hops`). The value is then offered to each hop in turn, which passes pieces on as they arrive. A reader gives up on a source that has sent no byte at all for 0.6 s since a pull.
The flag is apart from `Sharing`, so that repeats of small reads of a hot key are still merged. The simulated test has both sizes, with and without hops, and fails on the old code. In the script all 27 large gets now succeed.

**Cost.** Each get across the cut still loses about 0.8 s to its first try, as a small one does. In a job with hops, a repeated large get may cross them although the direct link would work.
