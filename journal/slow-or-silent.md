# Slow or silent

This supersedes "Patience" in [detector.md](detector.md). [quiet-failures.md](quiet-failures.md) has the links' half of the same work, and the simulated job.

## The problem

The detector took the longest of four stretches: its own late timers, a mean round trip, the job's recent false alarms, and "mass suspicion".
The last two slowed every rank for trouble anywhere, and began only after healthy ranks had been suspended. The mean learned late. And each rank was judged alone, by three
probes, though a node's ranks fail together and a full queue loses packets one at a time.

| Estimators of slowness that membership reads | Before | Now |
|---|---|---|
| Own late timers | Yes | Yes |
| Round trips | A mean | A fading peak, kept for all answers and for each round's first |
| False alarms, job-wide | Yes | [One brake](#the-brake-that-we-should-not-have-removed) for both |
| Mass suspicion, job-wide | Yes | |
| Doubling life of an accusation at the seat | Yes | No (it went with the single proposer) |
| A returning rank's strikes | Yes | Its probation |
| Count | 6 | 4, or 5 if the two peaks count apart |

Routing also reads, from the rounds' first answers, whether a queue stands. No verdict depends on that.

## The rules

1. **One peak**, which halves each second after the first. One answer can raise it by 150 ms and a factor of two, so a paused peer teaches little. The first 50 ms stretch nothing.
2. **A rank says how slow it is**, in its heartbeats. Its watcher cannot know that it is starved; it does.
3. **The watcher probes the suspect's whole node**, over lasting links. If none answers, one accusation names the node, and eight lost answers need less patience than one.
4. **A sibling is the best witness.** If it finds the suspect running, the fault is in connections, and TCP gets 2 s.
5. **A node is watched from four nodes.** On the old ring all its ranks had their watchers on one.
6. **Bytes count.** A node that answers no probe, but whose block is still arriving at the watcher or a witness, has up to 2 s.

## What each gains by itself

Simulated, single runs, with one rule switched off. Lossy: `--drop-share 0.05` for 10 s on 32 nodes, two seeds. Starved: `saturate:percent=12` for 20 s on the same.
Full: a chassis loses power on links of 3,000 packets a second, three seeds.

```sh
holdfast sim --scale --block-megabytes 1 --ledger-entries 10 --nodes 32 --nodes-per-domain 4 --drop-share 0.05 --seconds 10 --peak-seconds 10
```

| | Lossy: healthy suspended | Starved: views | Full: healthy suspended | Seeds of 3,000 `--overload-alone` with a suspension |
|---|---|---|---|---|
| b7aa303 | 4, 3 | 33 | 6, 6, 6 | 11 |
| Expiry and lasting links | 3, 2 | 35 | 0, 0, 0 | 13 |
| And rules 1 to 3 | 0, 0 | 0 | 0, 0, 0 | 7 |
| Without rule 2 | 0, 1 | 0 | 0, 0, 0 | |
| Without rule 3 | 2, 0 | 19 | 0, 0, 0 | |

The last column is not like for like: values of up to 128 KiB began to ride the log in between, which made overload worse.

With two of 16 machines at 70% of the packets that they need, and a cut of 5 s (the last table but one of quiet-failures.md):

| Simulated | Healthy suspended | Views at the cut | Stall at the cut, and at the return |
|---|---|---|---|
| All rules | 0 | 3 | 1.14 s, 0.60 s |
| No peak | 8 | 16 | 1.36 s, 0.61 s |
| No rule 3 | 0 | 7 | 1.29 s, 0.95 s |
| No rule 2, or no rule 4 | 0 | 3 | The same as all |
| No rule 5 | 0 | 3 | 1.13 s, 0.60 s |
| The peak of all answers instead of the first | 0 | 3 | 1.16 s, 0.52 s |

So the peak and the node do the work here. Rules 2, 4 and 5 show only in the scripted tests that were written for them (`tests/membership/detector_test.cpp`). On
machines at half of what they need, rules 4 and 5 together took healthy suspensions from 2 to 0 with a long queue, and from 8 to 14 with a short one; the verdict on cut links, since
replaced, is the likely cause of those. They answer what real machines showed: ranks of a machine with a full queue were suspended one at a time, and a pause took 515 ms to report where one node did all
the watching. That they cure it there is not shown apart from the rest.

The peak of first answers exists because a slow machine is a follower of over a quarter of all ranges, whose primaries all became patient. In the simulator that cost nothing,
as one prompt watcher in eight is enough. Slow hops need the first answers anyway.

Rule 6 came from widening the seed search to 8 ranks a node. Ranks that each push a block at once queue 500 ms in one instant, so no heartbeat warns of it, and rule 3 then
suspended the whole node. Of five such seeds it cured four.

## The brake that we should not have removed

With only local estimators, 2,048 ranks ran with 0 or 1 healthy suspensions for silence. Then 8,192 ranks on 128 machines, five of which lost half their processor time, collapsed:
23,000 healthy suspensions in 672 views, and a stall of 96 s. A starved machine dropped packets until a whole node was silent to all who looked, and the heartbeats that would have asked for patience were in the same queue.
Its failover loaded its partners, which fell silent in the same sudden way. **Round trips learn only from answers that come, so they cannot brake a loop that is faster than they are.** The first 16 views took 4 s, and the first rank was back only
after those, so the old count of false alarms would have come late too, and mass suspicion needed 115 nodes.

So the brake counts what is known at once, incidents, and asks nothing about their cause. Two in 30 s cost nothing. It lengthens the overdue step too, so the inquiries and their dials stop.
The price: a third real silent failure within 30 s stalls 0.8 s longer, and a node that fails for good just after a short pause 3 s. The verdict on a silent node also went back to the peak of all answers.

That price was too high for a small job. On 24 real ranks, eight pauses a few seconds apart stalled 0.3, 0.3, 1.1, 1.9 and up to 4.3 s, with 1,803 errors, where b7aa303 stalled 1.2 s at most.
2,048 ranks with three starved machines had not collapsed even without a brake, so its limit now grows with the job: 0.9 s in all up to 1,800 ranks, and 4 s from 8,000. The table below was measured before that limit.

Under loss the job also opened a quarter more sockets in six seconds. A repeated call chose another contact and dialed it, and each round of an inquiry had two new witnesses dial the congested suspect. Both now keep to open links.

| Simulated, three of 16 machines slowed for 12 s: healthy suspended, views, dials | Before | The brake | And no new links |
|---|---|---|---|
| To 45% of what they need, with a short queue that drops; 6% of nodes starved | 48, 46, 39,000 | 24, 15, 27,000 | 0, 0, 7,000 |
| To 23%, with a queue of 1.5 s | 248, 87, 70,000 | 166, 68, 89,000 | 192, 31, 20,000 |

Other work on calls landed between the columns. The second row is beyond any rule here. No dial can finish through such a queue, and the job has more errors with the brake than without, as those machines are better out.
Only 7 accusations in its last column are for silence; the rest are verdicts on paths.

With both, 8,192 ranks no longer collapsed, but 45 single ranks of starved machines were still suspended for silence. The records do not say by which of two routes, so both were closed, unmeasured: a
sibling that is slow itself no longer shortens the 2 s, and a follower that only holds up a range gets 2 s too, instead of 0.6.

## Tried, and wrong guesses

- **Stretching only the witnesses' wait, not the overdue step.** The cut stalled 660 ms instead of 670 on links 92% full, and at 2.5 times the load made no difference. The stretch stays, as each needless
  inquiry now costs 24 packets.
- **The peak only for a suspect that is still heard from**, and none for a silent node. Not built: the siblings' answers need a round trip too. A silent node gets the slack once and any other suspect three times.
- We expected the stall after a silent chassis to be detection. On the simulated job the view is out after 235 ms. The rest, 150 ms on sound machines and 400 to 900 ms with two slow ones, is the stalled calls going again on links that were 80% full.
- The test of a silent chassis at 3,000 packets a second seemed to stall 8 s. The chassis was suspended after 0.7 s. The links carry half of that load, so calls fail until the peak ends; after it a range got one call
  a second, and its last error counted until the next. With failing ranges asked again at once, the stall is 1.9 to 2.2 s.
- A testimony of silence could overwrite a later one that had reached the suspect, and a follower that only held up a range got the short wait. Both suspended healthy ranks under overload.

## What is left

Patience has a price. A rank that stalled for 190 ms two seconds ago is missed after 310 ms instead of under 285, and as soon as ever after four. Two tests were changed for that and for the brake.

3 of 3,000 seeds of `--overload-alone` still suspend a healthy node, with the wider jobs (8 before the brake and the last changes to path tests). Where we traced a verdict on silence, a node's own queue fills or overflows with no warning, and for 300 to 500 ms none of the three
ranks that look hears a byte of it. The cure is a data path that cannot queue so much at once, or a longer timeout for all. A false accusation now costs a whole node, where it cost a rank or two.
The seat still waits for the rest of a domain once two of its nodes are accused (`covers_part_of_a_domain`), since a fixed gap would give an idle job four views for one chassis.
