# A slow path between two holders stopped their ranges' small calls, again and again

Rank: 2. Status: fixed. Tests: `cases.links.slow_path_stalls_small_calls_again_and_again`.

**Found by** a model that tried to break the fix of [bug 520](520-slow-or-lossy-path-between-holders.md). That fix caused it, and was never released.

**How it showed.** With three copies and 10 Mbit/s between two domains, three of nine ranges stopped for 5 to 7 s, as often as every 11 s. Blocks failed as often as without the fix.
With four copies, nodes on both sides went, and one range stopped for over 16 s. One run of that shape after the fix stalled for 1.0 s at most.

**Cause.** The fix reported a slow path as a cut, for which the council accepts a stall. The node returned before its ranges were copied, and was suspended again.

**Fix.** A slow path is a complaint of its own kind. It needs only one accuser, as a third node has judged. Otherwise the rule for slow nodes holds: it is never worth a range's availability.

**Cost.** Where a suspension would stop a range, large puts over that path go on failing, as before bug 520's fix. The log now names the node.
