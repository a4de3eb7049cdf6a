# Fewer packets and less work for each call

Supersedes the paragraph on `erase_prefix` in [benchmark.md](benchmark.md).

## The problem

On 32 machines (2,048 ranks, 4 copies, two hops, 38 calls a second a rank, 80% gets) the kernels counted 32 TCP segments
a call, and the slowest machines were at their packet limit. The protocol needs about 11 messages.

All figures here are from real processes on 4 cores of a busy virtual machine, built with `-O2`. Counts repeat within 2%.
Rates vary by 20% from run to run, so variants took turns, and a gain in rate under 10% means nothing.

## Where the segments go

`holdfast chaos --loopback --nodes 24 --ranks-per-node 4 --copies 4 --links 72 --rate 38 --probe-rate 1` ran in a network namespace
of its own. Segments are `OutSegs` in `/proc/net/snmp`, and those with data are `TCPOrigDataSent`.

A call cost 14.4 segments: 10.3 with data and 4.1 bare acknowledgements. Resends were under 0.02. By arithmetic, the round is
nearly 6 of the 10.3, the request and its reply between 3 and 4, and heartbeats most of the rest.

So the first guess, that 20 segments a call were ours to remove, was wrong. Those machines reach each other through tunnels.
While data was stored they sent 600,000 more segments than they received, which fits packets of 1,500 bytes and not the job's 60,000.
The tunnels are probably TCP too, and counted with the job. That is an inference; no count by socket has confirmed it.

## Acknowledgements that ride on answers

Linux sends a bare acknowledgement in two cases where an answer is only microseconds away.

- **A read that empties the socket after two small segments.** Fellow holders do this all the time: an answer to one's own round, then the
  other's round. So the small lane peeks, sends the turn's answers, and only then takes the bytes out.
- **After a delayed acknowledgement has found nothing to ride on.** The socket then stops delaying. The last message of every exchange
  does that, so a link that is used once a second pays four segments for a request and its reply. `TCP_QUICKACK` set to 0 undoes it,
  but only once the kernel's 40 ms have passed. It is set at the next send, or in the first turn after 55 ms. No timer is added.

| Bare acknowledgements a call | 38 calls a second a rank | 9 |
|---|---|---|
| Before | 4.1 | 6.6 |
| Delay again at a send | 3.7 | not run |
| Delay again at a send, and when idle | 3.3 | not run |
| Peek | 2.6 | 5.2 |
| Peek, and delay again at a send | 2.4 | 4.8 |
| All three, as in `runtime/ack_saver` | 2.0 | 4.2 |

Against b7aa303, in turns, segments fell from 14.4 and 14.3 to 12.3 and 12.2. Processor time did not change beyond the noise: on loopback an
acknowledgement wakes nobody. The price is one more system call for each read. In 23 pairs of runs of `holdfast bench --ranks 8 --copies 3 --pin`,
batches and single calls both ran at 0.98 of their rate, with 9 and 10% fewer segments.

We expected the second case to be the larger one, and found the first only by reading the kernel's rules.

**The floor** for this protocol is one acknowledgement for each idle link that a call crosses, and one for each heartbeat, as 50 ms is longer than
the kernel will wait. The 40 ms cannot be raised, so an answer that takes longer, as on a congested network, saves nothing.

## What lost

**Rounds that pass from follower to follower** (515ab61, removed by 9de9e13). A round without entries went through the followers in turn, and the
last answered for all. This is the cheap half of a chain, and it measures what one-way messages cost.

| Copies | Segments with data | All segments | CPU-µs a call |
|---|---|---|---|
| 4 | 10.4 to 8.8 | 12.4 to 11.7 | 744 to 752 |
| 5 | 12.3 to 10.0 | 14.2 to 13.0 | 747 to 762 |

More than half of the messages saved came back as acknowledgements. A get would wait for two or three more network delays, and the primary would no longer
see which follower is slow, which the chaser, the repair's share and the timeouts all use. The first try also made every write `Full`, as only the last
follower reported its room.

**A chain whose last holder answers** was therefore not built. With two hops its request and its reply take different routes, so four one-way
messages draw four acknowledgements where today's draw two. By count that is no better than the rounds above. An earlier prototype, before acknowledgements were saved,
had cut packets from 15.7 to 11.7 at 5 copies, raised single calls by 19%, and lowered batches by 6%. Much of its gain for 64 KiB came from
putting such values in the log, which has since been done.

**A second read of the sockets under load** (02ab2b6, removed by cb76fd1). A caller whose messages came several to a read yielded, and read again before it sent.
In seven pairs of runs, batches had 2 to 3% fewer segments and ran 3% faster; so did single calls, which it should not touch. A looser rule
saved 4 to 5% of the segments. An earlier prototype had gained 28% with 16 ranks on 8 cores, and we could not repeat that on 4.

Earlier prototypes, at b7aa303, also ruled these out. They were not measured again.

| Idea | Why not |
|---|---|
| Sleeping instead of polling | Single calls lost a third, and batches gained 7% |
| Holding a round back for more calls | 2 ms of waiting on every call bought 14% of the processor time |
| The origin asks every holder itself | Single calls lost 14% |
| Replies that skip the hop | 6% of the processor time, for a connection to every origin |
| No heartbeat beside other traffic; later commit notices | 1% each |
| `SCHED_BATCH` | A fifth less processor time, at three times the latency |
| io_uring | Only 4% of a send is the way into the kernel |
| No checksums, huge pages, another allocator | 2% at best |

## Not tried

- **One primary and one log for the ranges that share their holders.** A prototype gained 30 to 70% on batches, so this is the largest step left for them. It does little for
  a light load, where calls rarely meet in a round, and it makes one rank in four or five much busier.
- **Link-time optimization.** With batches, the kernel takes 59% of the time and our code 30%, with no function above 1%. We expect a few percent, which that machine could not show.
- **Receiving into the caller's buffer.** A late piece must never write there, and readers now serve each other from what they have received.

Leased reads remove far more than any of these: 8.2 segments a call in the run above, and a third of the processor time. [reads.md](reads.md) says why they are off.

## Copies of bytes

GCC 12's `std::ranges::copy` from constant bytes is a loop and not `memmove`: one byte at a time at `-O2`, and vectors at `-O3`. `get_into` and the
table's records used it. At `-O2`, `get_into` of 1 MiB went from 2,620 to 2,780 calls a second to 4,160 to 4,750 (three runs each, with other changes between the two builds).
A release build is `-O3`, and should gain less.

## `erase_prefix`

It made one call and one log entry for each key, all from one process. A conditional erase may now list about a thousand keys of one range, each with the
version that the scan saw. The primary puts those that still match into one entry. A list that fails for any reason, such as a lack of memory, is erased key by key as before.

| 2 million keys, 8 ranks, 3 copies | Seconds |
|---|---|
| One call a key | 13.0 (b7aa303), 15.9 |
| Lists | 7.0, 7.7 |
| Lists, and each leaf compacted once | 2.3, 2.6, 4.4 |

We had expected the lists alone to do it. But a leaf closed its holes after every dozen erases, on every holder. Ten million keys take 12.3 s on the 4 cores, and
their scan 1.6 s. What remains is spread over lookups and the allocation of keys, and most of it is on the holders.

Letting each primary walk its own table would spare the caller. It needs a ceiling on versions, or a late repeat would erase newer keys, and a write that names a range,
which a guest could not settle. Lists need neither.

A list must count as an erase of each of its keys in four places: the index of the tail, a copy's noted keys, a learner's written keys, and a snapshot's cut.
With the index, the learner's and the cut's handling and the check of versions taken out together, the four tests of lists in `tests/replication/writes_test.cpp` all fail. The simulator
sends half of its conditional erases as lists of one key, and 10,000 fresh seeds passed. It sends no longer lists.

## The whole step

`holdfast bench --mode step` has every rank write a block, make small calls, wait for a flag and read four others' blocks. With 16 ranks on the 4 cores and blocks of 1 MiB,
three copies ran at 1.11 times Valkey's rate, and the default four at 0.96 (`bench/compare.py --cases step`, medians of three). Valkey has no wait for a key, so its clients
poll every 2 ms. The aim, half of Valkey's time on 256 ranks, was not run at that size.
