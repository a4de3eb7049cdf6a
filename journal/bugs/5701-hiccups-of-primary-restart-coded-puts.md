# A coded put of 4 s never ends while its primary freezes for 0.2 s every 2 s

Rank: 2. Status: fixed. Tests: `cases.coding.hiccups_of_primary_restart_coded_puts`.

**Found by** a model testing the system's limits on real processes, at f119590d.

**How it showed.** Two ranks put 16 MiB each over links of 50 Mbit/s, with `retry_for`, while a third makes small calls to the same range. Both puts end `Unavailable` after 20 s, having sent their blocks several times. Without the small calls they succeed.

**Promise.** A put that is repeated goes on from where its transfer has got to.

**Cause.** A late small call makes a follower take over as deputy. `Range::enter_ballot` then destroys the `Primary`, which both leads one term and owns every upload, gather and rewrite.
The same rank leads again a moment later, names new stripes, and drops the delivered fragments as orphans. A build without takeovers passed two runs of two.

**Fix.** Unordered stripes outlast a ballot, as in [bug 5005](5005-hiccups-keep-blocks-unsafe.md). Both puts end after under 5 s, and each sends its fragments once.
