# With a rendezvous, a rank that was cut off while the job closed waited until it was killed

Rank: 2. Status: open. Tests: `cases.leaving.cut_off_rank_misses_end_at_rendezvous`, `cases.leaving.reset_rank_misses_end_at_rendezvous`.

**Found by** reading the manual, which said so.

**How it showed.** The rank's cable is mended after the others have closed without it. Every port refuses it, its host's own record says that
the job runs, and its `close` never returns.

**Cause.** What that rank sees is also what it sees behind a firewall that resets connections, while the job waits for it. Three such ranks may hold every copy of a key,
so refusals must not let it go. It needs word from the job, and no process of the job is left. This was long taken as proof that no fix is possible. But the kernels are left.

**Fix.** `rank/end_notices`. With a rendezvous or MPI, each rank keeps an idle connection to those of the next two ranks on the ring that are on other hosts. Nothing is sent on it, so no cut breaks it.
A rank that stops with the view that closed the job writes a notice there. `TCP_USER_TIMEOUT` has its kernel resend that for a day, though the process has exited. The receiver treats it just like a shared record that says
"finished": it looks only while it is out of touch, and believes it only if no majority of its council denies it. So neither silence nor a refusal ends anything.

| The cut, on real processes, once each | It lasted after the end | The ranks returned after its end |
|---|---|---|
| Their own interface is down; two ranks | 2 s | 1.4 s |
| The same; one rank | 300 s | 1.5 s |
| Firewalls on both hosts drop; two ranks | 300 s | 41 s |
| Firewalls on both hosts reject, by ICMP; by a reset, which the other rejects in turn | 30 s | 26 s; 26 s |
| The senders' interface is down | 30 s | 27 s |
| The same | 300 s | **Not in 140 s** |

**What went wrong first.** The case cuts the cable within milliseconds of `open`, and failed in most runs. The receiver had delayed its acknowledgement of the handshake, so the sender's connection timed out, or, with the long timeout, had
backed off to 25 s before the notice was written. It now acknowledges at once. And `open` waits up to 2 s for its first sender, so that no cut can come first. The case then passed 20 of 20 runs, side by side on four cores.
The first fix could end a live job: [bug 640](640-stale-notice-ends-recovered-job.md). See also [bug 641](641-restart-gets-no-notice.md).

**Cost.** In a job on several hosts with a rendezvous or MPI: about four more sockets for each rank, and that wait in `open`. A notice to a host that stays off costs its sender's kernel a socket, and a packet every 2 minutes, for a day.

**The limit.** No protocol can tell an ended job from a firewall, and [the manual](../../docs/recovery.md#when-a-job-closes) says so. The rank waits as before if both notices are lost: to a firewall that resets their connections or has forgotten them, with senders that die or leave during the cut, or with their hosts. By the last row, Linux also gives up early on data
that it has no route for. None is sent if the job closes without a council, or to a rank that `recover` has declared dead. Nothing of the job is then left anywhere, and the argument above holds. No data is at stake, as the job has ended.

| Other options | Why not |
|---|---|
| Go after a long time of refusals | No timeout may cost a last copy |
| Have rank 0 stay until the absent have heard | A node that is off for good would then hang rank 0 instead |
| Leave a process behind at the rendezvous | The batch system ends it, or waits for it |
| Go if another holder of each range is bound to stay | That holder then hangs instead, and a rank with an old view cannot know who holds its ranges now |
| Tell a firewall's reset from a kernel's | `reject with tcp reset` sends the same packet |
| Leave the farewell on an ordinary link | Those carry heartbeats, so both ends give them up within seconds of a cut |
| Take a later launch at the rendezvous as proof | Safe, but it helps only if the job is run again. Not built |
