# Two cuts of different nodes during `open` fail the start

Rank: 3. Status: open. Tests: `cases.membership.two_cuts_that_end_in_open_fail_start`, `cases.membership.two_pauses_in_open_fail_start`.

**Found by** a model that tried to break the fix of [bug 495](495-second-fault-in-open.md).

**How it shows.** Two cuts of 11 s follow each other, and each ends just after it has failed a try. The start fails, and the message blames the network. Two pauses do the same. No data is at stake.

**Cause,** by reading. Rank 0 gives up after two tries with no rank absent, though different ranks failed them.

**Not tried.** It could go on while the fault differs. But on a broken network the rank that reports first differs too, so such a start could take until `HOLDFAST_TIMEOUT` to say why.
