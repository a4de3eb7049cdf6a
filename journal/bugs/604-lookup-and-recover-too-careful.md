# In three simulated seeds, a lookup leaves out a close rank or `recover` asks for its flag

Rank: 3. Status: open. Tests: `cases.stress.simulated_lookup_or_recover_is_too_careful`.

**Found by** the simulator, in 200,000 fresh seeds. Two of the three fail at 4d7ed89 too. No data was lost, and no call answered wrongly.

| Seed | What happened |
|---|---|
| 610022992, 610175676 | One rank's answer to a lookup did not come within its 250 ms, so the list of closest ranks lacks that rank. `holdfast locate` prints that list; a key's holders come from the view |
| 610185429 | Two of four ranks died, and the view had a third as dead because it rejected connections. `recover` asked for `--accept-old-values`. The check counts only the two, as the third still ran |

**Not tried.** Each may be the check's fault and not the system's: a lookup cannot wait for ever, and a rank that is known as dead may have decided with the others. Neither has been shown, so the checks are unchanged.
