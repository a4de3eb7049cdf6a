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

The roll call at first counted 30 s of silence as death, which made the very mistake that it was meant to avoid. Four ranks in
`close`, cut off for 36 s, left with the only copies. Softer rules were tried on paper: leave if each of my ranges has a
silent holder, or if every possible majority includes a holder. The first fails when the holders are cut off from each other too,
and the second when the whole network is out. So silence now counts for nothing. The price is that survivors of a power
loss that takes the council wait for `recover`. A rank that was cut off while the job ended learns that from the directory.

## Leaving

`leave`, an exception, and a C or Fortran program that ends without `close` were all crashes, and four at once lost data.

| Option | Why not, or why |
|---|---|
| Close at exit | The others may be waiting for this rank's work, and would never see it as down |
| Go at once if the other holders meet the floor | Quick, but a second rule beside repair, and it leaves copies short |
| **Be left out of placement, and go when no list or seat names the rank** | Repair and seating do the work as they are |

The last step is a view in which the leaver has no vote. Without it, the views that moved everything could vanish with the ranks
that decided them. A promotion that was asked for earlier cannot list a leaver again.

When too few ranks stay for the floor, there were three choices: go and leave the ranges unavailable, stay until the job ends, or
lower the floor to what stays. The last keeps the job going and loses nothing that anyone could want: a list on every remaining node is lost
only with the whole job. But a dead council could then have lowered its floor unseen, which `recover` must rule out. So a leaver
counts as gone only after it has seen a view that shows it leaving, and a survivor's own view is proof.

Wrong at first, each found by the simulator or by an independent review:

- The hand-over gave up after five minutes. That lost 3 to 5 ranges of 9 whenever the others were full, slow or cut off, which is just
  when it matters. It has no deadline now.
- To spare leavers a wait, dead ranks were left out of the floor while one handed over. But a rank whose connections are reset passes for
  dead, and `recover` then served old values without its flag. The last two leavers of a job that has had a crash now serve until it ends.
- The handler was registered with `atexit` at `open`, so it ran before the program's earlier handlers, and 2 of their 6 puts ended `unknown`.
  It is a library destructor. Python's `multiprocessing` skips all of them, so Python uses that module's own.
- A range with too few holders kept its leaving holder in the new list, which then needed the full floor: 1 seed in 550.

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

What the dead may have done unseen is in [restarts-and-eras.md](restarts-and-eras.md).

## The floor goes back up

Recovery lowers the floor to what is left. Raising it when ranks restart would put existing lists
below it. It rises instead with the weakest list, as promotions lengthen them.

## A view that only a restarted rank knows

In seed 43368, a council of three decided that rank 3 had restarted, and the two seats that knew this then lost power.
The old process of rank 3 still ran. With the last seat it recovered, and decided the same view again, while the new
process held the first. A recovery was made to wait while a rank that was not named dead shows a later view. That was partial, as
a process that stayed silent through the probes was still missed; eras ended it. The wait remains, since it saves that process.

## No room for the floor

Five nodes, one of them with a single rank: after two crashes that rank must hold every range. With fixed budgets it
cannot, and the ranges stayed unavailable for good, even to erases, and even after `recover`. Seeds 18126 and 3134709 are the same with
more deaths.

| Option | Why not, or why |
|---|---|
| **Say `Full` early, so that any two crashes leave room** | Keeps ranges writable, also after a power loss. Not applied to domains: chassis of 64, 64 and 1 nodes could then store only what one node holds |
| Drop silent holders after 30 s | They may only be paused, and two crashes would then lose what they still hold |
| Lower the floor by itself | Acknowledges writes on two nodes |
| Serve reads from the holders that are up, and keep the list | The silent ones can move on without them, so the reads could be old |
| **Drop the dead, and refuse to store** | Reads and erases work, an erase makes room, and no acknowledgement promises more than it has |

The last row was built first, and alone it left 19 of 33 ranges down when the two nodes fell silent instead of dying. Both are in use. Rank 0 works out the
limit from the budgets at launch; it binds only when they were set by hand, as default budgets give each node the same.

The thin list remains for lost domains and for more than two deaths. Only holders that are known dead are dropped, so after a power loss such ranges stay unavailable
until the user acts, and the log says how. `recover` also lets them store.
