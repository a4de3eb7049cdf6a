# Real runs on several machines

The current figures are in `docs/scale.md`. This is what the runs taught.

## Overloaded links fed false suspicion

The first run was 1,024 ranks on 16 four-core virtual machines, whose traffic passes through a
userspace tunnel. Storing 2.6 million ledger entries took 80 s, and the job went through **1,522
views**. Every answer was right, but 13 calls took over 2 s.

The simulator and the runs on one machine had shown none of this, as neither drops packets. The
tunnel's queue did: 20,000 and 68,000 drops on the two machines that we looked at. TCP waits 200 ms before
it resends, so one lost packet on a heartbeat's connection is nearly the detector's whole limit, and
two are beyond it. Each suspension then cost a view, a failover and a copy, on the same full links.

| Cause | Change |
|---|---|
| A lost packet looks like silence | Sockets resend after 50 ms, where the kernel allows it |
| Each rank judged only its own lateness | A rank that is back within 3 s was a false alarm, and every rank sees that in the view. Several of them stretch all timeouts, up to 1.2 s |
| The load itself: 12 packets a put | The harness stores the ledger range by range |

The simulator gained `--drop-share` to reproduce the storm. The first change was a mistake, and the
three did not end the storm: see [congestion.md](congestion.md).

## Links stayed broken after a partition had healed

On 256 ranks and 16 machines, with the machines themselves paused, cut off and powered off, the five promises held. The pause, the partition and the power loss each stalled keys for 0.28
to 0.36 s. The worst stall of the run, 1.26 s, came *after* the partition healed: for 4 s, calls
through the returned ranks needed one, two or three retries. The first guess was the 5 s handshake
timeout. The cause was idle connections that one end had given up during the cut, each of which
swallowed one message. Links are now renewed after a cut, which on one machine took the slowest such
call from 415 to 545 ms down to 89 to 131.

## Five runs of 16,000 ranks

The plan was 250 machines of 64 ranks. We got 115, and later 184, and a chassis has to be made of whole
machines. A machine's tunnel passes 20,000 to 27,000 packets a second, so a rank had about 200 where
Tidewater's peak needs 580. Every run held the 40 million ledger entries. The chassis's packets were
dropped by nftables on its own machines. Each row adds to the one above.

| Run | Machines | Calls a second | Change | Chassis | What happened |
|---|---|---|---|---|---|
| 1 | 94 | 96,000 | None (923ba93) | Cut for 45 s | Started and stored its data, collapsed as the load began, and was still collapsed 4 minutes later. Stopped, so there is no record |
| 2 | 157 | 96,000 | Dials thin out (6210979) | Cut for 45 s | No collapse, but 1,474 views, 6,343 healthy ranks suspended, a stall of 35 s and 428 calls of up to 7 s. The audit missed 0.5% of the keys |
| 3 | 157 | 65,000 | Views are paced (cb48326) | Cut for 45 s | The cut stalled keys for 0.64 s. **The heal stalled some for 30 s**, with 89 calls of up to 4.1 s. The audit missed 7,425 keys |
| 4 | 157 | 65,000 | None | Gone for good | All five promises kept. This is the run in the docs |
| 5 | 157 | 65,000 | Copies start further apart (db34c5f, removed) | Gone for good | As run 4, but 10.5 s after the 5% instead of 9.6, and one call of 2.07 s |

No record shows a wrong answer or a lost write. Runs 2 to 4 each made the load easier as well, so
they do not isolate the changes, and **run 4 avoids the heal and does not cure it**.

**A rank dialed without limit.** In run 1 the first calls each opened two links, at seven packets a link.
A dial is given up after 500 ms and made again with the next message, and the far kernel repeats its answer
five times. One machine counted 6.6 million resent SYNs and SYN-ACKs, of 6.8 million resent packets. TCP's
congestion control does not reach across connections, so `net/dial_budget.h` does that for dials.
The listener also repeats its answer only once (`TCP_SYNCNT`). The two were not measured apart, and the
budget's constants are first guesses.

**Views came 20 a second.** Every view costs each rank a message, and a fetch if it arrives out of
order: 3.4 million fetches in run 2, and 95,000 in run 3. The council now allows a few views at once and
then one in 300 ms at this size. Below about 1,000 ranks the pace is faster than views ever came.
The pace has a price. In the simulator's 20 draws of 5%, the slowest stall rose from 2.1 to 3.5 s, probably as the views that
list urgent copies wait their turn. Letting those go first, like suspensions, was not tried.

**Clocks looked like stale reads.** Checked with `--clock-uncertainty 100`, run 3 had 13 violations of P2,
and the ten that it printed were each by under 20 ms. We then measured the clocks with an exchange of timestamps:
they were 138 ms apart, and 162 ms ten minutes later, and the machines at the two ends were those in the
violations. At 140 the record is clean. Runs 4 and 5 were checked at 150 and 170.

**The burst of copies was not why the 5% stalled.** In run 4, 4.2 of 5.7 GB moved in the two seconds after the kill, which
looked like the cause. Spreading them over 10 s changed nothing. In both runs the median machine resent 300 to 500 packets a
second and the worst 16,000 to 19,000, and petitions were repeated 62,000 times, so the machines that hold the council
are the next suspect.

## What is still wrong

- **A chassis that returns is overwhelmed.** Its ranks fetch their views, renew their links, take back
  their place as hops, are copied to and send 45 s of their own backlog, all at once. Their machines were
  99% busy, they were suspended again, and each return repeated the work. On 2,048 ranks this cost 8 to 9 s
  and calls of 5 s. A returning rank should take its roles back one at a time.
- **The audit's burst has the same effect.** It reads 40 million keys in about two seconds. In run 3 that left
  some ranges unusable for 18 s, and probably three for the 30 s after which the audit gives up.
- Membership's messages queue behind data, so a view takes over a second on full links.

## A busy machine is no place for these runs

The first 1,024-rank run on one machine, at `--rate 10 --probe-rate 5`, shared its 32 cores with
builds and tests. It kept the five promises, but stalled for 2.8 s with 303 errors and suspended 11
healthy ranks; even calm calls took up to 511 ms. At eb9fe79, 1,024, 2,048 and 4,096 ranks stalled for
0.36, 1.8 and 4.7 s on the busy machine, and for 0.31, 0.74 and 2.9 s on an idle one.
