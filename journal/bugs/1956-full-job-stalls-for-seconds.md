# On 16,000 ranks, small calls stalled for up to 6.7 s, and healthy ranks were suspended

Rank: 2. Status: open. Tests: none shows it, as it needs hundreds of machines.

It first showed on 500 machines. The figures are in [full-job.md](../full-job.md#16000-ranks).

Half of the 451 suspensions came in the 13 s after the chassis had returned. Most were of its own nodes, for silence, and the longest stalls that were logged were of its ranks.
With 4,096 ranks the same moment stalled a call for 1.6 s at this rate, and for 2.2 s at the full one, but suspended nobody.

**Likely causes.** Returning ranks dial all their links again while they send their backlog. And a network of this size delays the first packet to a machine
that has not been reached for 30 s, by up to seconds, which after a cut of 45 s is every machine. The records cannot separate the two.

Most other suspensions struck machines whose host took over half of their processor time for a while. The median machine lost 4%.
Such a node is rightly taken off the others' path, but it returns and is suspended again, and its own ranks' calls count as stalls.

`cases.overload.one_of_three_chassis_returns_in_a_storm` stood in for the first of those causes, on one machine. It passes since [bug 2113](2113-returning-chassis-takes-down-survivors.md) was fixed, but has no delay of first packets.

**Run again** at the full load, with four times the data, small calls stalled for up to 28 s and 758 ranks were suspended. The chassis's return was no longer the worst moment.
The latest calls were those of machines that lost over half of their time. [The table](../where-the-time-goes.md#the-table-of-the-whole-job) has the figures.
