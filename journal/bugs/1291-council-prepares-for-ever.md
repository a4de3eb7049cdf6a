# A council keeps preparing, and decides nothing

Rank: 2. Status: open. Test: `holdfast sim --seed 508296`, before the walks' wait for company was halved.

**Found by** a search of seeds; one in 30,000 showed it. Another seed gave the same report with walks turned off.

**How it shows.** "Data still moves after 120 s". Long after all faults were healed, ranks send petitions, and seats exchange `Prepare` and `Promise` but no `Accept`.

**Cause.** Not known.
