# `launch` kills two returned holders while the third is still being copied, so one crash loses the range

Rank: 1. Status: open. Tests: `cases.launching.two_returned_holders_are_killed`.

**Found by** a model testing the fixes of series, starts and restarts.

**How it showed.** Two of a range's three holders were cut off for longer than `--lost-after`, and the third had a link of 10 Mbit/s. They returned, and their ranks were killed.
The third lost power 5 s later, and keys stayed unavailable, in 3 of 3 runs and 0 of 2 controls, and at 1a94ae0c too. The promise: a returned node's old ranks are killed once their copies are not needed.

**Cause** (read, not proved by a fix). `dispatch.cpp` evicts a silent node as soon as its slot moves if `has_all_data`, which is `can_lose({})` and so holds with one copy up.
That path asks neither for `is_repaired`, as `may_evict` does, nor for the rule of bug 3120.
