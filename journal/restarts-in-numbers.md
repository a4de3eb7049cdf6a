# Restarts in numbers, on spares and in containers

This supersedes, in [restarts-and-eras.md](restarts-and-eras.md), "When `recover` needs its flag" for a council of two and "What still
fails", and in [node-names.md](node-names.md) the rule that names are only ever split. Options in bold were built; the others were weighed on paper.

## A chassis restarts at once

On many machines, some of a hundred restarts returned from `open` and then got `Closed` for ever. It was said not to show on loopback. It does, given a
rendezvous and `ulimit -n 1024`. Three faults fed each other:

1. Each restart also registered with rank 0, in case the job was new. Rank 0 said "launched", and the restart then replaced its host's 64 contacts by rank 0 alone.
2. Rank 0 had places for 48 guests, and evicted the one silent for longest: a joiner that waited for the council.
3. Registering set the process's name back to incarnation 0. The next attempt found the earlier join in the view, and returned without setting the name again.

Now a restart asks the contacts on record first, and rank 0 gives a new host 64 contacts. A gateway never evicts a joiner, and turns the newcomer away
instead. The name is taken from the view, on the one path out of `Rejoining::attempt`.

Real processes on four cores, with a rendezvous and 1,024 descriptors. Each restart makes one put. One run each:

| Restarts | Before: work, `Closed`, time | After |
|---|---|---|
| 256 of 768 | 99, 157, 7.7 s | 256, 0, 4.3 s |
| 512 of 1,536 | 80, 432, 34.5 s | 512, 0, 12.4 s, of which starting the processes took 10.6 |
| The same on hosts with no record | not run | 512, 0, 12.7 s |

The three fixes were not measured apart. By reading, the third alone ends `Closed`, and the other two the repeated attempts. We did not shrink the second view image
that a join fetches: 512 restarts among 16,000 ranks cost each gateway 5 MB for it.

## Containers

A container has a host name of its own, so five machines passed for twenty nodes. The boot ID tells, but the old rule only split names, lest jobs that name their nodes on one machine
became one host. Merging only *default* names, and only in a job on several kernels, keeps those.

Restarts are the harder half. Two containers that start together on a spare each see no rank on their kernel.

| Option | Why not, or why |
|---|---|
| Name every node after its boot ID | Users name nodes to `recover` and `drain` |
| Put the kernel in the site | A reboot would be a move, and `recover` would then ask for its flag |
| **Keep a hash of the boot ID with each rank, and merge when the view admits a join** | The council orders the two joins, so the second finds the first. Costs 5 bytes a rank |

Containers of one machine that claim two domains fail the launch, as one of the two is wrong and we cannot tell which.

## A lone rank in a domain

With four copies in four domains, every range wants a copy in each. One spare in a fourth chassis got every key, and a job that was a quarter full was `Full`.

| Rule | What it does by itself |
|---|---|
| **A move never lowers the domain share** | Mends three chassis and a spare. Does nothing for four chassis of which one is lost and one rank returns, since the share was 1 at launch |
| **Copies beyond the floor stop at four fifths of the budget** | Keeps the last fifth free. But the spare still fills up to where writes are refused, so alone it mends nothing |
| **The floor never rises above that at launch** | A one-chassis job no longer depends on its spare |
| Work out the share from the ranks that are up | Would move ranges that lost nothing, at the worst moment, and back again |
| Bound the walk | Lopsided launches rely on long walks |
| **A domain under two thirds of its size takes only its ranks' launch ranges** | Mends the lost chassis too: the lone rank holds at most 6 ranges of 24. It yields if a range needs that domain for the floor |

Nodes have the same fault in a job with no more nodes than copies. There, sparing the lone rank costs its dead mates' ranges a copy, as leaving it dead would, so that begins only below half.

Two thirds bounds a rank's load at 1.5 times its share. Leaving one chassis of four dead costs the others 1.33.
We first compared a domain with the largest one, then with the median. Each made some uneven launch treat healthy domains as depleted, so it is
compared with its own size at launch.

Judging each domain alone went too far. Six chassis of two nodes lost one node in each of four, all four counted as depleted, and a real job's ranges ended in three domains
although the load would have been even in four. So depleted domains are no longer spared once they together have two thirds of a domain for each one that a range lacks.

At first the floor that sparing had to meet was the current one. A fresh seed then lost a range to two crashes: `recover` had lowered the floor, every rank was back but two were alone on spares, and lists stayed on two nodes for good.
Sparing now yields to the floor at launch once no more ranks are missing than are spared.

A wrong guess: that only repair asks where a range belongs. So does a rank that decides whether to keep an unlisted copy, and 20 of 1,000 seeds kept a spare one until both used `View::placement`.

## One seat of two

A council of two lets either seat replace the other alone, if the other's port refuses. A firewall refuses too. So one dead seat of two may have run the job with a spare, and `recover` now
treats it as a majority: it begins an era, and asks for its flag on the same terms.

The same hole had a second exit. The cut-off seat can force a join too, and then serves its old values with nobody asked for a flag.

| The job has | Rule |
|---|---|
| A shared directory | A restart notes itself, and then looks for a note that replaces the other seat. Of two rivals, at least one sees the other |
| A rendezvous | A join is forced only from the old process's own host |

A forced join takes effect in its first step. If that answer was lost, the restart ran without ever leaving its note. It now leaves a second note once it has joined, on every path. Only those count as rivals: with the first kind too, a restart that gave up between its steps kept the other rank out for good, in 4 of 24,000 seeds.

## What `recover` must be told

It wanted a vote from every rank that the user did not name, even one that the view listed as dead, since that view may be old. In a long job that meant naming every node ever lost.
The known dead are now probed, and left out unless they answer or a restart of theirs is on record. They count as dead when it decides about its flag, as they did when the user named them.

In one fresh seed of 20,000, a recovery among 48 ranks never finished: its probes of the dead had spent the budget for dials, and a dial to a voter then waited over a second.
It now opens its links to the voters before it probes, if there are at most 128. That seed then passes, but only after 10 s of tries, so this is no whole cure: dials to ranks that have just answered should not share a budget with dials to the dead.

`status` said safe by counting copies. After a recovery a range can have all of them in one domain, so it now also compares each range with the floor at launch.

## The seeds that were left

They replay at `b7aa303`. Each verdict is from its trace, except those of 40186359, 40801154 and 52026652, which a separate trace gave. No check was loosened.

| Seed | Whose | Cause | Now |
|---|---|---|---|
| 40186359 | Product | Dials counted connections that were saying goodbye, and shedding did not, so neither acted | A dial that waits has one more link closed. Ignoring the goodbyes instead would have eaten the sockets that are kept for callers |
| 40801154 | Product | Every process that a rank knew had been replaced, and nobody dials the dead | It asks a restarted rank from the job's record. The checker no longer restarts such a rank to hide it |
| 52026652 | Product | Learners held up an inherited tail | A range that serves starts no copy until that tail has committed |
| 40132110 | Both | The simulated operator gave the flag, as promised it could. But a running restart held the latest view, and the recovery finished before it found the survivors | A note has the restart's address, and `recover` asks there first |
| 40461285 | Checker | Two delays of 1.36 and 2.67 s held a connection until 7.30 s. The get gave up at 7.25 | Unchanged |
| 40502298 | Checker | The origin still had older writes to settle, so it could not release later results | Unchanged |
| 40841113 | Checker | An accusation from the storm arrived 4.6 s after healing, 0.1 s before the check | Unchanged |
