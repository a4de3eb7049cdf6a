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

The simulator gained `--drop-share` to reproduce the storm. **The changes were not tried on those
machines**, which were not to be had again.

## Links stayed broken after a partition had healed

With real faults on 256 ranks, the pause, the partition and the power loss each stalled keys for 0.28
to 0.36 s. The worst stall of the run, 1.26 s, came *after* the partition healed: for 4 s, calls
through the returned ranks needed one, two or three retries. The first guess was the 5 s handshake
timeout. The cause was idle connections that one end had given up during the cut, each of which
swallowed one message. Links are now renewed after a cut, which on one machine took the slowest such
call from 415 to 545 ms down to 89 to 131.

## 16,000 real ranks were not run

The plan was 250 machines of 64 ranks. Four requests for machines, of 64, 32, 16 and 16, found none
free. The 16-machine run suggests what would have limited it: at 64 ranks a machine and Tidewater's
rate, the tunnel alone took over a core, and calm p99 was 66 to 90 ms.

## A busy machine is no place for these runs

The first 1,024-rank run on one machine, at `--rate 10 --probe-rate 5`, shared its 32 cores with
builds and tests. It kept the five promises, but stalled for 2.8 s with 303 errors and suspended 11
healthy ranks; even calm calls took up to 511 ms. The runs in the docs were then made twice, once
on that machine and once on an idle one, and both sets are reported there.
