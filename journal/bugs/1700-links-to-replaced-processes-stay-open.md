# Links to processes that lost power were never closed

Rank: 3. Status: fixed. Tests: `sim.Replaced.ConnectionsDoNotPileUpOverManyPowerLosses`, `flow.Policy.EveryConnectionToAReplacedProcessIsClosed`.

**Found by** [two hours of faults](../two-hours.md), in which the job's descriptors grew by 17%.

**Cause.** A node that loses power closes no connection, and TCP finds that out only by sending. Once its ranks are suspended, little is sent to them, so idle links stayed half open.
The link policy renewed a rank's links when it returned, but looked them up under the new process's incarnation. The old ones stayed until the rank passed its budget of 384 links.

**Fix.** With each view, a rank says goodbye on every link to a process that the view has replaced. That ends the link by a reset, or after 2 s of silence.
