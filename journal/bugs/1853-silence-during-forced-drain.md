# If a chassis falls silent during a forced drain, ranges stop

Rank: 3. Status: fixed. Tests: `cases.leaving.silence_during_forced_drain_stops_ranges`.

This is what is left of [bug 906](906-silence-during-drain-stops-ranges.md). Of three chassis, one is drained with `--force` as another falls silent. Ranges stopped in 10 of 10 runs, though four nodes in two domains answered.
Nothing is lost, and `recover` mends it.

**Cause.** No list could take on a drained rank, so the job was at once as small as it would be afterwards.

`holdfast sim --seed 2000000010213922` reaches the same state at c2217eb2. Of six nodes one dies, while every live rank of three others is being drained. The ranks that stay are on two nodes, and a range does not serve after 30 s.

**Fix.** That of [bug 2551](2551-one-crash-beside-leavers-stops-all-keys.md): drained ranks take copies while no others can. The case passed 6 of 6 runs, and that seed passes.

**Cost.** The drain then lasts until the silent ranks return, or `recover` names them.
