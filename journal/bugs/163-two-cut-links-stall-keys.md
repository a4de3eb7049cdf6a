# Two cut links at one node stalled keys for 7 to over 30 s

Rank: 3. Status: fixed. Tests: `cases.links.two_cut_links_stall_keys`.

**Found by** a model checking records of calls.

**How it showed.** A healthy rank's puts failed for many seconds, while nobody was suspended for long.

**Cause.** The test of a path took a third node at random, which could be the other one that was cut, and was then unclear for 6 s. And a
suspended end returned across its cut, if its one witness was that other node.

**Fix.** The third node is now the witness that has just reached the suspect. A witness's silence no longer excuses the other end of a cut,
unless none reaches it for eight rounds.
