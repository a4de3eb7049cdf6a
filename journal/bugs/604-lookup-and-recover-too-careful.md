# A lookup left out a close rank, and `recover` counted as dead a rank that it heard from

Rank: 3. Status: fixed. Tests: `kademlia.Lookup/LookupWithBudget.FindsARankThatMissedItsFirstQuestion`, `membership.Recover.DoesNotCountARankThatIsTakenForDeadAndHeardFromThoughProbesMissIt`, `cases.recovery.simulated_lookup_or_recover_is_too_careful`.

**Found by** the simulator, in 200,000 fresh seeds. No data was lost, and no call answered wrongly. The checks were suspected, but in all three seeds the system was at fault, and they are unchanged.

| Seed | Cause | Fix |
|---|---|---|
| 610022992, 610175676 | The asker had dropped its connection to a rank in a cut, seconds earlier, and that rank had not noticed. It answered on the old one, and only it learnt of the break. A lookup asked again only after a break that it saw itself | A rank that has not answered in half of its 250 ms is asked once more |
| 610185429 | The view had a live rank as dead, and a cut had just ended. Three of its messages arrived during `recover`, but only an answer to a probe counted, and the probes were still stuck. With that rank the dead were enough to need `--accept-old-values` | Any message counts. The rank then has to vote |

**Cost.** One more message to each silent rank in a lookup. If a rank's message arrives during `recover` and it has died since, the command asks to have it named.
