# A cut between two followers held up every block, and failed the largest for good

Rank: 2. Status: partly fixed. Tests: `cases.links.cut_between_followers_fails_large_puts`; none yet for what is left.

A model testing the core cut two followers that are neighbours in a range's chain, and primary and follower of no range. Each block took 0.8 s more, so puts that need over half their time failed. It is a variant of bug 350.

**Cause.** Blocks always passed through the followers in the order of the list, and each went round the cut only after a backstop. Only paths from the primary are tested.

**Fix.** If a block stops between two followers, the primary begins later chains at the second, so that they do not cross that link.

[Bug 4620](4620-chain-keeps-to-its-detour.md) adds the case that the link has a detour.

**What is left.** With two followers, as with three copies, no order avoids the link. Nor does one if several are cut. A writer that is a follower also leaves a chain of two. Such blocks go round after the backstop, as before, so by reading the largest still fail. The bug is open for that.
The case with the third follower as its writer did not show it: none of 16 puts failed, in one run. With three copies, its 13 nodes have no pair of followers that are not also primary and follower.

**Cost.** None is known.
