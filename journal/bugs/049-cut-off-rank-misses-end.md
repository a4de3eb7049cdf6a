# With a rendezvous, a rank that was cut off while the job closed waits until it is killed

Rank: 2. Status: open. Tests: `cases.membership.cut_off_rank_misses_end_at_rendezvous`.

**Found by** reading the manual, which says so.

**How it shows.** The rank's cable is mended after the others have closed without it. Every port refuses it, its host's own record says that
the job runs, and its `close` never returns.

**Why no fix is possible.** What that rank sees is also what it sees behind a firewall that resets connections, while the job waits for it. Take
three such ranks that hold every copy of a key. If refusals let each of them go, a firewall loses that key with no crash at all. Nothing
that the rank can reach differs between the two, as the hosts share no file and no process of the job is left. So no rule on that rank is
both safe and live.

| Option | Why not |
|---|---|
| Go after a long time of refusals | The loss above. No timeout may cost a last copy |
| Have rank 0 stay until the absent have heard | A node that is off for good would then hang rank 0 instead |
| Leave a process behind at the rendezvous | The batch system ends it, or waits for it |
| Go if another holder of each range is bound to stay | That holder then hangs instead, and a rank with an old view cannot know who holds its ranges now |
| Tell a firewall's reset from a kernel's | `reject with tcp reset` sends the same packet |
| Take a later launch at the rendezvous as proof | Safe, but it helps only if the job is run again. Not built |

No data is at stake: the job has ended.
