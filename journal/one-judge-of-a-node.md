# One judge of a node

## The problem

A node has two links, the network and the file system, and the supervisor's rules each looked at one. So a member was blamed for a cut network ([5214](bugs/5214-cut-off-host-gets-member-given-up.md)) or a paused store ([5215](bugs/5215-store-outage-gives-members-up.md)).
A node without the file system was never lost ([5216](bugs/5216-host-without-file-system-idles-ensemble.md)). And one takeover counted for ever as the loss of the first host ([5217](bugs/5217-pause-of-first-host-ends-restarts.md)).

## The rule

A node is sound if it reports and its rank is heard. Only failures and idle time on sound nodes, beside a store that answers, count against a member. Any other failure waits, and then restarts without blame.
A wait is itself a way to idle, so each unsound state has an end:

| State | Ends by |
|---|---|
| The rank is silent | It returns, or the node is lost after `--lost-after` |
| The rank has ended for good | It is not unsound. Members are guests, and use other ranks |
| The node does not report, and its rank serves | A drain, after `--lost-after`. If that is refused, the member is given up or the job requeued |
| The first host is in doubt | It reports again, or is silent for `--lost-after` |
| The store does not answer | It returns; or all its ranks end, and so does the job ([5218](bugs/5218-ensemble-outlives-its-dead-store.md)); or five minutes pass |

## What was weighed

All of this was decided by reading, before it was built.

**"Up" or "not silent".** The plan said that a sound node's rank is up. But a server that has used up its restarts is down for good on a node that is never lost, and its member would never restart. So only silence counts.

**No bound on an outage.** The plan had none. A store that has lost its council stays down until an operator acts, and such an ensemble used to end with an error. With no bound it would idle instead.
The supervisor probes one range in each round, so a store with one range down looks sound in most rounds, and a bound on each wait would allow endless free restarts. So the bound is on the sum of a member's waits since its last checkpoint.
Keys that are lost for good excuse nothing.

**Who ends a node that has lost the file system.** The node cannot end itself, as it cannot tell its own fault from everybody's, and all would end at once. It cannot read an eviction.
Moving only the member would leave a rank that cannot write its part of a snapshot. A drain needs only the network, and what follows it existed already. It is done even with no spare, so that the job can be saved.
The count runs only in rounds in which most others report. The node's own silence would not do: after an outage for all, the last node to return would be drained at once.

## Costs

- A node of an ensemble whose file system hangs for `--lost-after` is now lost, though its member may have been sound. With no spare, the job then fails or is requeued, where it used to wait. Raise `--lost-after` on a file system with long failovers.
- The drain is forced, so a store of five nodes has four until the spare has joined.
- No drain is possible in a store with no more nodes than copies, by default four or fewer. A spare then does not help against this fault, and the job fails, saved. We had taken the limit for three, until a test on four hosts was refused its drain.
- Under PBS and Flux, a member that fails after the first host has gone now waits up to `--lost-after` before the job is handed on. The takeover still saves at once.
