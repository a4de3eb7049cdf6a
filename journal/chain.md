# Rounds that pass from follower to follower

Supersedes the first two entries under "What lost" in [packets.md](packets.md).

## The problem

On many machines packets are the limit. At 5 copies and two hops a light call took 13.5 TCP segments, and 8 of them were its round:
one to each follower, and one back. A range gets 47 calls a second, so calls share a round only once the queues are tens of milliseconds long.
The aim was 10 segments, and 0.7 of the processor time of b7aa303.

A get must hear from every holder, as any one of them may be the survivor ([reads.md](reads.md)). So the round cannot have fewer messages than holders,
unless calls share it.

## Who answers

| Design | Messages | Bare acknowledgements | Verdict |
|---|---|---|---|
| Direct rounds | 12 | 2 | What we had |
| The last holder answers | 8, and 1 for a write | 3 or more | On paper, and in an earlier prototype |
| The request enters at a follower, and the primary is last | 8 | 3 or more | On paper. Calls could never share a round |
| **The last holder tells the primary, which answers** | 9 | 2 | Chosen |

The plan was for the last holder to answer. But a message on an idle link costs two segments, and an exchange only three. If the answer takes another way than the request,
the message that it saves comes back as an acknowledgement. The primary would also not know when a round has ended, so calls could not gather for the next one, and that
is what saves a job at its limit. And its committed state would lag the acknowledged writes, which concerns waits, scans, cuts, leases and records.

With the answer left to the primary, none of those change. The only new claim is that one message speaks for all holders.
We gave up the earlier prototype's 19% on single calls for that; we did not build it again to measure.

## What it gains

Real processes on 4 cores of a busy virtual machine, at 47 calls a second a rank. Medians of three alternating runs:

    unshare -rn bench/packets.py --build OLD --build NEW -- --mode open --ranks 80 --ranks-per-node 8 --copies 5 --links 64 --keys 20000 --warm-up 3

| | Segments a call | With data | CPU-µs a call |
|---|---|---|---|
| b7aa303, a release build | 15.7 | 11.9 | 546 |
| Direct rounds, at `-O1` | 13.5 | 11.8 | 697 |
| Chains, at `-O1` | 10.9 | 8.8 | 538 |

Counts repeat within 3%. Processor time does not: in five other pairs, chains took 0.89 to 1.11 of the direct rounds' time. We have no figure for it from a quiet machine, or from two release builds.

At a packet limit, simulated. The simulator does not charge for the acknowledgement of a small segment, so its limits are lower than a real one would be.

    holdfast sim overload --nodes 48 --ranks-per-node 8 --domains 8 --copies 5 --gigabits 25 --packets N --nodes-per-link 8 \
      --queue-ms 200 --burst 1 --light-calls 47 --round-trip-ms 1 --warm-up 3 --patience 5

| Median in ms, and calls that fail; one seed | 32,000 packets a second for 64 ranks | 24,000 | 18,000 | 14,000 |
|---|---|---|---|---|
| Direct rounds | 28 | 92 | 319, 3% | 906, 30% |
| Chains, while they take under 50 ms | 5.6 | 65 | 319, 3% | not run |
| Chains, up to 150 ms | 5.6 | 24 | 88 | 805, 10% |
| And they wait for each other | not run | 11 | 33 | 457, 6% |
| **The same, up to 300 ms** | not run | not run | not run | 390, 4% |
| For comparison: one primary and one log for the five ranges, with direct rounds | not run | 21 | 40 | not run |
| The same with chains | not run | 8.8 | 20 | not run |

A flood of small calls on 128 ranks, whose nodes carry 1,000, 1,500 or 2,000 packets a second, is served at 5,150, 10,260 and 11,900 (all) calls a second. It was 3,520, 7,250 and 10,760.
Those are means of 16 seeds, on the job of `Admission.ARepeatedCallIsServedOnARankWhoseWindowHasClosed`.

## The rules for packets

- **One cycle, run each way in turn.** Traffic in one direction draws an acknowledgement for every second segment. With every chain going the same way a call took 12.7 segments.
  If each range turns its own chains round, 11.6 to 11.9. But five ranges use the same links, so a rank turns against the last chain *of any range*: 10.8.
- **Slow chains stay chains.** Our first rule was the cautious one: chain only while all is prompt. The second row above shows what is wrong with it. A job that has once been congested
  goes back to eight messages a round, and so stays congested. Above 300 ms we found no further gain, and a call that waits for two chains nears its backstop.
- **Slow chains wait for each other.** If another range's chain has just passed, a round waits for the next, and leaves in its packet. At the limit one packet then circles among the
  holders with all their rounds. That gains most of what one primary for all five would, without a hotter rank. A wait of 1 chain's time gave 40 ms where 1.25 gave 33; beginning at chains of 8 ms
  instead of 2.5 gave 14 ms for 11. On loopback chains are quicker than that, and the rule did nothing to the count.
- **A busy range asks each follower.** The first rule looked at the calls in one round, with a limit of two for each follower. Batches at 5 copies then ran at 0.92 to 0.99 of their rate. A lower
  limit would stop chains at the packet limit too, where rounds are as full. The rate of calls tells the two apart.
  We set the limit at 10,000 a second, as single calls on 16 pinned ranks had run at 0.92 to 1.16 of their rate with chains. On 32 and 64 ranks of a quiet machine they lost 3 to 13%, at 3,000 to 7,000 calls
  a second a range. **That loss still stands.** A limit of 2,000 should remove it, and was not tested in time.

## The rules for time

A direct round is also the job's instrument: its slowest answer lengthens timeouts, and its quickest shows a queue at the rank's own link.

- A chain's time, less the usual time of its extra crossings, counts as one slow answer. So one slow follower has the effect that it had.
- While chains take over 50 ms, a round is direct every 0.4 s. So is every round of a rank that is copying. We found no figure that the second rule improves: `holdfast sim repair` floods with
  4 KB, which goes directly anyway. It stays because calls could not yield to a copy without it.
- A chain that is 100 ms late goes to each follower, at the moment when a direct round would have been repeated. The follower that holds it up is looked into at 400 ms, as before. That needed two corrections:
  the others' answers are timed from when they were asked, for the timeouts and for the question whether they were prompt. Slow chains get twice their time, so in deep congestion a bad path may be found up to 0.6 s later, by arithmetic.
- Two followers may be cut off from each other while both reach the primary. Nothing else would notice, and every other round would take 100 ms. The pause after a failed chain doubles, so at most 6 calls in the first 10 s do.

| Simulated: 512 ranks, 5 copies, two seeds | Direct | Chains |
|---|---|---|
| Stall after a node is killed; 5% of nodes | 0.7 to 1.6 ms; 1.7 to 1.9 | 0.8 to 1.7; 1.7 to 2.8 |
| After a node pauses, or a chassis loses power | 219 to 220 ms | 219 to 220 |
| A calm call's median | 0.26 ms | 0.36 |
| `sim repair` at 0.85 and 4.7: keys back, one seed | 7.9 s; 7.7 | 7.7; 7.9 |
| `--overload-alone`, seeds 1 to 1,000: failures, all for unknown writes | 2 | 3 |
| The flood above at 1,000 packets: runs of 16 that suspend a healthy rank | 2 | 4 |

The last row is a hot key's node, whose port overflows. We do not know whether chains make that likelier; at 1,500 packets neither kind of round suspended anybody.

## The rules for safety

Each was taken out in turn. Each time a test failed, in `tests/replication/chain_test.cpp`, `tests/sim/chain_test.cpp` or `tests/peer/fencing_test.cpp`. The same goes for the last three rules for time above.

| Rule | The race | Of seeds 1 to 2,000, without it |
|---|---|---|
| A follower that lacks an entry answers for itself, and passes nothing on | The write would commit without its staged value there | None fails |
| The last follower reports the chain's end, and not its own | A later direct round may have overtaken the chain, and reached only that follower | 2 lose an acknowledged write from a holder |
| The answer does not count for a learner | It joined while the chain was out | 1 stale get, 1 unusable range |
| No chain begins while a learner follows | It would never be confirmed, until the chain was given up | None fails |
| A late chain does not replace a direct answer | Old figures of room would end a write as `Full` | not run |
| A chain is checked against its primary's name and epoch, as well as its sender's | A follower that has not heard of a recovery would pass on, as its own, a round from an abandoned view | not run |

66,000 fresh seeds ran on four stages of this work, 20,000 of them on the last. None lost a write or gave a wrong answer. Eight failed otherwise. Five were checks of `recover` or of a restart, and were not traced here; the two that we read
had a rejecting firewall, and one of them fails without chains too. Two kept released results, one of them traced to the known early check. In the last, an origin refused a get of the audit without sending it, on a path of 7 ms. That gave the rule for long paths, whose limit of 10 ms is
the delay that a window aims for, and which that seed is still under.

## A false alarm

With slow chains, three of eight seeds of `Congested.ASilentChassisStartsNoStorm` showed stalls of 3.5 to 5 s. The ranges worked. The simulator probed a failed range from each rank in turn, and skipped the
turns of dead ones, so with few such ranges it spent seconds walking through the dead chassis. With that mended, the stall is 1.9 s for both kinds of round.

## What is left

- **10 segments were not reached on an idle network.** The request and its reply are nearly 6 with their acknowledgements, and the chain 5. Only sharing goes lower, and that costs a wait.
- **Processor time fell by about a tenth, not to 0.7.** Each holder still wakes once for each call, and waking is the cost.
- A load that begins on cold links gives up many chains: 14,000 on 2,048 real ranks, in a run that also suspended 7 healthy nodes. Whether chains had a part in that is not known.
- A calm call waits for one more crossing for each copy beyond two.
- Ranges share packets only where they have the same holders. After failures some do not, until repair has put them back.
