# Placement

Figures are exact counts from the placement code, printed by
`kademlia_test --gtest_filter='Odds.*'`, for 2,000 nodes of 8 ranks in chassis of 64 unless said.

## The problem

A random 5% of nodes dying at once must almost never take every copy of a key. That chance grows
with the number of distinct replica sets, so there must be few. But with few sets, a dead node has
few partners to be rebuilt on. Assigned IDs get both: every plane (one rank of each node) uses the
same groups of nodes, and each plane shuffles the groups, so a group has other XOR neighbours in
each.

| Copies | Replica sets | Loss at a random 5% | Design's model | Some range below 3 holders | Fullest node |
|---|---|---|---|---|---|
| 3 | 672 | 7.84% | 672 sets, 7.8% | 100% | 1.00 |
| 4 | 500 | 0.295% | 500 sets, 0.29% | 99.9% | 1.00 |
| 5 | 400 | 0.0113% | 400 sets, 0.011% | 36.3% | 1.00 |

The odds are a formula over the counted sets. 20,000 draws of dead nodes gave 7.81% for the first
loss figure and 36.8% for the 36.3%. The formula takes sets as independent, and errs
high where they overlap: 45% against 39.5% drawn, for 103 nodes.

| | A node is rebuilt on | A chassis on | Fullest node afterwards |
|---|---|---|---|
| Groups shuffled in each plane (kept) | 37 nodes | 1,273 | 1.30 |
| Same order in every plane | 1 | 31 | 12.0 |
| Design's model | 30 | 1,360 | 1.33 |

## IDs halve the population

The design reads an ID as three bit fields, `plane | group | seat`. The order is kept and the
fields are not. Ranks are lined up in that order, and each ID bit cuts a block at the group boundary
nearest its middle. With fields, one node that has a ninth rank puts that rank alone in a plane. It
would be a whole bucket for everybody, and draw 16,000 links. A 401st group does the same to its
five ranks. That was worked out, not built. With halving, 2,001 nodes, one of them with 120 extra
ranks, give no rank more than 271 links, even after a chassis is lost.

## Leftover nodes

| 3 copies on 2,000 nodes | Sets | Fullest node |
|---|---|---|
| Leftovers take extra seats in full groups (kept) | 672 | 1.00 |
| A short group borrows from its neighbours | 680 | 1.08 |

The gap is small, and reverses for some small jobs (103 nodes, 4 copies: loss 0.0126% against
0.0105%). Extra seats were kept because a group then needs no neighbour while all are up, so the
sets do not multiply with the ranks on a node.

## The share of a domain

The share is the smallest number of copies a domain for which the job's domains have room. It comes
from the launch hardware and not from who is up. If the walk cannot fill with it, what was chosen
stays and the share rises by one. Computing the share from the domains that are up looks simpler,
but then one death can change it and displace a healthy holder, which is a needless copy. Property
tests on uneven jobs check this stability, a naive twin, and that no other choice would keep more
copies through the loss of a domain; each passed 20,000 cases.

The cost: when too few domains are eligible, the first pass visits every rank. That is about 250 µs
a range at 16,384 ranks in 4 chassis with one dead, against 0.15 µs normally. A rank places only
its own few ranges after a failure, so this was left.

## Small domains: a wrong guess

I expected the share rule to serve uneven chassis as it stood. It kept every rule, and the property
tests passed, but `holdfast plan` showed what it did to memory. With as many domains as copies,
each domain holds every key, however few nodes it has.

| Nodes in each chassis | Fullest node, 4 copies | With 5 copies |
|---|---|---|
| 64, 64, 64, 1 | 48.25 | 1.10 |
| 64, 64, 30, 10 | 5.94 | 1.10 |
| 40, 20, 3, 1 | 16.00 | 3.62 |
| 16, 16, 16, 15 | 1.25 | stays at 4 |
| 64, 8 | 6.00 | stays at 4 |

Raising the share to 2 at 4 copies would also spread the load, but a lost chassis would then leave
2 holders, and those keys would wait for a copy. A fifth copy raises the share by the same rule and
leaves 3. So the default takes more copies when they shrink the fullest rank by a factor of 1.5 or
more. It costs a quarter more traffic on each write. Explicit copies are left alone.

With one of four domains down, `place` used to walk every rank before it raised the share. It now walks at most 128,
and then asks only the ranks of domains that have room. Those are the ranks that are down, and as eligibility is the
caller's function, each has to be asked once. At 16,384 ranks
that took a call from 239 to 16 µs of CPU time; with every rank up it stays at 0.1 µs.

Still weak: with two very unequal domains, the small one holds half of the copies. One copy there
would halve its load, but losing the large domain would then leave a single holder. And the default
is chosen from the count of groups, so a lopsided job, which has more sets, can be above the 1 in
1,000 aim. `plan` and `status` count the real sets.

## Start-up

Every process builds the layout and places every range. On a busy AMD EPYC VM that took 3.3 + 2.4 ms
at 16,000 ranks and 23 + 19 ms at 100,000 (one run each). The walk follows a prebuilt tree.
