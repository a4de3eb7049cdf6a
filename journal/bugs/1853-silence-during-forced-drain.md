# If a chassis falls silent during a forced drain, ranges stop

Rank: 3. Status: open. Test: `cases.leaving.silence_during_forced_drain_stops_ranges`.

This is what is left of [bug 906](906-silence-during-drain-stops-ranges.md). Of three chassis, one is drained with `--force` as another falls silent. Ranges stopped in 10 of 10 runs, though four nodes in two domains answered.
Nothing is lost, and `recover` mends it.

**Cause.** A drain is never taken back, so the job is at once as small as it will be afterwards.

`holdfast sim --seed 2000000010213922` reaches the same state at c2217eb2. Of six nodes one dies, while every live rank of three others is being drained. The ranks that stay are on two nodes, and a range does not serve after 30 s.
