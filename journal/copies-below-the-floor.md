# A copy counts by what it holds

Six bugs had one cause. A list could change only into one that met the floor, or into a thin one made of its own members. So a reserve could not come back below the floor
(bugs 2001, 2002, 2014), and a thin list or a reset dropped members that still ran (2003, 2004, 2011).

## The rule

No view gives up a copy until the same rows span the floor, its process is known to have ended, or the user has recovered the job. A list that drops nobody and has more of the log is always granted.

## Options

All were weighed by reading. Only the chosen ones were built, so the others have no figures.

| Option | Outcome |
|---|---|
| Keep the dropped holders as reserves of a thin list | The first guess. Wrong: a thin list takes erases, so a revived reserve would bring erased keys back |
| A thin list that takes no write, and hands back to its reserves | Its one holder confirms reads with nobody, so it could answer from a pause after the hand-back. It must also commit a tail that the reserves may lack. And a full range could not be erased from |
| Drop the reserves at the first erase | One erase and one crash would lose the whole range again |
| **Ranks without room keep only the log** | Chosen for lack of room. They are fillers, whose rules exist already. A thin list stores no values, so they need memory only for the erased keys' names and the tail |
| **The last snapshot reads a holder of a range that does not serve** | Chosen for the end of a job. A sealed view takes no write, so the floor protects nothing. The cut lays the tail over the table. This removed `only_for_save`, and a wait of 30 s |

Where the dead were a job's only other domain, three nodes of one domain keep the log. Requiring two domains there would have stopped reads and erases that were served before. `recover` is told of it, as it was.

## The simulator

`KeptCopies` checks the rule at every view of every seed. Seeds from 3×10^15 aim their faults at one range, take memory away, reset, and end with a last snapshot, whose keys are checked. All figures are simulated.

| Code | Seeds | Failed |
|---|---|---|
| The sources of 1a94ae0c | 1,000 | 323: 246 gave up a copy, and 77 could not be read |
| The first fix | 3,001 | 7, which showed bugs 2130 and 2131 |
| With bug 2130 fixed | 20,000 fresh | 3. In two, a thin list lost its last log-only member and then dropped its reserves, which is fixed. One is bug 2133 |
| With that fixed | 100,000 fresh | 2, with no copy given up and no wrong answer. One is bug 2133. In the other a thin list waited for a silent log-only member, which was fixed afterwards |
| With that fixed too | 5,000 fresh | 0 |

An earlier seed showed the same loss when that member left the job.

The seeds excuse three states, each an open bug: 2131 and 2133, which they count and mend as a user would (58 and 213 of the 100,000), and 2132.

## Not changed

`Disputes` and `Readmission::need` still ignore the keepers of fragments. The view does not say who keeps what, and gathers try suspended keepers anyway.
