# One crash loses an acknowledged put, if its other two holders were behind a firewall at the time

Rank: 1. Status: open. Tests: `cases.recovery.full_job_drops_firewalled_holders`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** The job's other nodes have no room for the range, as their programs have taken their memory. A firewall refuses connections to two of its three holders. The third goes on alone, and then dies. When the firewall is lifted the two are back with the value, which nobody has written or erased, but it is lost.
Promise: docs/guarantees.md (any two crashes), docs/guarantees.md (all returns if ranks were only cut off), the manual (no refused connection makes a rank give up its copies).
--control leaves the other nodes their memory.

**Cause** (read): Repair::thin_if_needed in replication/repair.cpp asks for a thin list without holders that are only taken for dead, with no proof that they are gone. View::relist in membership/view/view_lists.cpp keeps no reserve for them, as the range has no fillers.
