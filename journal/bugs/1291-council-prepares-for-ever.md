# A council keeps preparing, and decides nothing

Rank: 2. Status: open. Test: `holdfast sim --seed 508296`, before the walks' wait for company was halved.

**Found by** a search of seeds; one in 30,000 showed it. Another seed gave the same report with walks turned off.

**How it shows.** "Data still moves after 120 s". Long after all faults were healed, ranks send petitions, and seats exchange `Prepare` and `Promise` but no `Accept`.

**Cause.** Not known.

**Tried.** The seed shows no violation at the parent of c16875cc, the commit that halved that wait. So we have no commit at which it fails, and no test.
A ballot ends after its promises if the draft is empty, as it is for complaints that change nothing. Since 26cf22f5, which is later, those get no ballot (`Council::is_worth_a_ballot`). That would explain the messages, but not why data still moved.
15,000 more seeds, run as detours were built, did not give that report.
