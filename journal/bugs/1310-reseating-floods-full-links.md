# A chassis that left or returned to full links stalled keys for seconds

Rank: 3. Status: fixed. Tests: `sim.Seeds/BadLinks.AChassisRegainsItsSeatsWithoutEverySeatProbingEveryOther`.

**Found by** a model testing stress, as a stall of 4.2 s on links of 188 packets a second. The cause was traced in the simulator, where the stall is shorter; the real run was not repeated.

**Cause.** Before it changes the council, the first seat probes all candidates. It asked again after 20, 40 and 80 ms whatever the round trip, and then had every seat probe every candidate that had not answered.
That is up to 64 requests from one rank in each round, and three more messages for each.

**Fix.** The pause allows for slow answers. In 20 simulated seeds at 150 packets a second, the median stall of the return fell from 1.50 to about 0.65 s, and the longest from 2.55 to about 1 s.
