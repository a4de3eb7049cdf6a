# A rewrite that fails just before the view shows further deaths throws away the block's last copy

Rank: 1. Status: fixed. Tests: `sim.LastCopyInRewrite.OutlastsARewriteThatFailsBeforeTheViewShowsTheDeaths`, `sim.LastCopyInRewrite.IsReadAndCountedWhileNoRewriteFits`.

**Found by** the second test, when a change elsewhere shifted the simulator's random numbers. At 3d83c52e it passes with its own seed, and fails with six of the first nine values of `HOLDFAST_SCRIPT_SEED`.

**How it showed.** Seven of sixteen keepers died, five of them after the primary had gathered the block to rewrite it. The other ranks had no room, so the rewrite failed.
The block could never be read again, though the primary had held all of it. Seven deaths are more than the code promises to survive, but the fix of [bug 3040](3040-suspended-primary-loses-rewritten-block.md) was meant to keep such a block.

**Cause,** traced. `Rewrites::end` released the gathered block at once if the view still showed enough keepers. The view showed the last death 30 ms later.

**Fix.** That release is deleted. `WholeBlocks::is_needed` already waits 2 s for the view before it lets a block go, and is now the only rule.

**Tests.** The first is new, and fails without the fix. Both pass with all nine seeds.

**Cost.** After a failed rewrite its primary holds the block for about 2 s more, within its memory account.
