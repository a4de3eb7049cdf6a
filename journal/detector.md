# The failure detector

Three demands pull against each other: a silent chassis may stall keys for 430 ms, a rank on a
saturated core must not be suspended, and an idle rank may use 0.1% of a core.

## A ring, not the replica group

The starting design had heartbeats among all ranks that share a range, and from two more watchers.
With five copies that is 60 messages in and 60 out a second. At 25 µs a wake-up and 12 µs a message
on our test machine it is several times the idle budget, so it was not built.

One watcher is enough if it cannot fail with the rank that it watches. Ranks sit on a ring that
interleaves the domains, and each beats for the next. For wider failures a watcher that doubts a
rank also probes the ranks which that one watched, at 70 ms a step. Pairs that watch each other
would be cheaper still, but nobody would miss a pair that died together.

| Scheme | Wake-ups a period | Idle share of a core |
|---|---|---|
| Everyone beats by a timer | 2, and a stale alarm in the runtime | 0.18% |
| Pass the beat on if the last is 3/4 of a period old | 1.3 after 10 s in a scripted job of 256 | 0.12% |
| Pass it on if the last is 1/4 of a period old; one rank in 32 keeps a timer | under 1.1 | 0.07 to 0.08% |

The shares are from `holdfast bench --mode idle`, with 32 to 64 ranks on a busy machine. The runtime
improved in between too, so not all of the gain is the detector's. The middle rule was slow to
settle: two ranks on equal timers never drift into step, so the wave grew one rank at a time.

## Witnesses near the watcher, not the council

If the council probed suspects, a lost chassis would cost one seat 512 new connections at the worst
moment. Instead the watcher asks two ranks on other nodes, and accuses only once one of them has
reported back and neither has reached the suspect. A rank that is cut off or deaf gets no reports,
so it accuses nobody. A deaf rank still sends heartbeats; it says that it hears nobody when it asks,
and the witness then opens an inquiry into the asker.

Only the watcher acts on a broken link. A killed rank has hundreds of peers, and each would
otherwise open new connections to witnesses.

## The timeouts

A rank is accused 70 + 140 ms after its heartbeat was due. So a stall under 210 ms is always
forgiven, and silence is reported within 210 ms and one period. The period is what can shrink
without risk, and it is what costs idle time. Hence a rank that hears 100 messages a second beats
every 50 ms, and others every 100 ms.

| Period under load | Keys usable after a silent chassis, five moments of failure (simulated, 512 ranks) |
|---|---|
| 100 ms | 283 to 310 ms |
| 50 ms | 249 to 261 ms |

```sh
holdfast sim --scale --nodes 64 --nodes-per-domain 8 --block-megabytes 1 --fault power:domain=0@0.10
```

## Patience

**From one's own timers.** A rank whose timers run late adds that lateness to its timeouts, and one
that was very late forgets what it has not heard. The test was far past any sane load: 64 real
ranks, each with a spinning thread, on two cores of a busy machine.

| Timeouts | Healthy ranks suspended, seeds 1 to 3 | Views |
|---|---|---|
| Fixed (`Patience::stretch` made to return its argument) | 12, 2, 3 | 32, 6, 11 |
| Stretched | 1, 2, 1 | 3, 12, 4 |

```sh
taskset -c 0,1 holdfast chaos --nodes 16 --ranks-per-node 4 --seconds 25 --ledger 200 \
  --probe-rate 5 --block-rate 0.2 --fault saturate:all@2+22 --seed 1
```

Three noisy runs each suggest a gain and do not prove one. Both had calls that failed.

**From the job's false alarms.** We guessed that overload always shows in one's own timers. It does
not. On 16 machines whose links dropped packets, each drop cost a TCP timeout of 200 ms or more
while the processors idled, and false suspicion made 1,522 views in two minutes. Now every rank
counts the nodes that were back within 3 s of a suspension. Each after the first adds 200 ms in
all, up to 1.2 s, for 30 s. One flapping node, or one domain that returns together, counts once, so
a real failure soon after is still found at full speed.

The price is plain: a node that really fails during such a spell stalls its keys for up to 1.2 s.

## Starting late

A rank that has never been heard gets 10 s. Applied to every unheard rank, that would slow the
second failure of a job's first seconds, since a watcher's new charge is always unheard. So each
heartbeat says how many ranks before its sender are known to have started.
