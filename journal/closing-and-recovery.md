# Ending a job, and rescuing one

Both must work when the usual way of deciding does not: close, because processes exit as soon as
they may, and recovery, because the council is dead.

## Everyone must learn that the job has closed

The closing view travels down the buckets like any other, and a relay that dies leaves its part of
the job uninformed. Other views are then fetched from a neighbour, but here the neighbours have
gone. So a rank leaves only when both its neighbours on the ring have said that they know, or have
failed to answer. That costs four messages a rank. The farewell alone is enough to end the call, so
a paused rank that finds one in its socket an hour later needs nobody. In the scripted job of
`tests/membership` (1 ms a message), grown to 16,000 ranks and with a chassis killed as the rest
called close, all 15,488 survivors returned within 509 ms, after five views.

We first let close run to its timeout if the council was gone. But the default is no timeout, so a
job in two domains that lost one would have sat out its allocation. Leaving after 30 s without a
council was rejected: a finished rank may hold the last copy of what an unfinished one needs, and
`recover` could still save that. Survivors now call the roll, and leave when all that answer have
finished. This needs a link to every rank. A job beyond the link budget that has lost its council
still waits for the user.

"Dead" in a view means only that a port refused two connections, and a firewall does that too. Such
a rank sat out its penalty for flapping while the job closed without it. It now returns at once.

## Recovery without the council

The plan was Paxos among the surviving seats. That fails if no seat survives, and the dead majority's
last decision may have reached only a rank with no seat. So the voters are all survivors and the
quorum is all of them. One mechanism then finds the newest view, orders rival recoveries and seats
a new council. A voter that has accepted ignores views from the ranks declared dead, since one of
theirs may still be on its way.

Two shortcuts were wrong:

- **Skipping voters that the view calls dead.** In one simulator seed the survivors had been cut off
  since view 60. Ranks that were dead in that view had restarted and reached view 77, and a second
  view 61 was decided. Now the user must name every rank that does not answer.
- **Replacing one of two seats on silence.** A job of two cannot outvote a dead half, so a restart
  forces its own join. With the link cut and both ranks started twice, each half would do so. The
  old process's port must now refuse connections.

One case cannot be detected. If the survivors were cut off, the rest carried on, and then all the
rest died, the survivors' copies are old and nothing tells them so. This is possible only if the
dead could have met the floor and outvoted the survivors, and the command checks just that: it then
refuses unless given `--accept-old-values`.

## The floor goes back up

Recovery lowers the floor to what is left. Raising it when ranks restart would put existing lists
below it. It rises instead with the weakest list, as promotions lengthen them.

## A view that only a restarted rank knows

In seed 43368, a council of three decided that rank 3 had restarted, and the two seats that knew this then lost power.
The old process of rank 3 still ran. With the last seat it recovered, and decided the same view again, while the new
process held the first. The survivors had heard from that process, but could not fetch its view until a heartbeat gave its address.

A recovery now waits while a rank that was not named dead shows a later view. **That is partial.** A process that
stays silent through the half second of probes is still missed, and then holds a view of its own. It holds no range.

Seed 18126 also fails, and is left so. Eight of its 15 ranks die, each has 1 MiB, and every rank that could take a
copy answers that it is full. The search demands that the range serve again, but the protocol has no way to make room.
