# One cut link keeps a rank from restarting on a spare in another subnet

Rank: 2. Status: open. Tests: `cases.noise.cut_link_stops_restart_on_routed_spare`.

**Found by** a model injecting random faults, at 3d83c52e.

**How it showed.** The spare reached six of the seven living ranks. Its `open` failed after the whole timeout, and blamed the network.
docs/recovery.md says that a dead rank can start again on a spare, and that a bad link is routed around. In the job's own subnet, such a restart joins at once.

**Cause**, read. `RestartChecks::reaches_all` demands an answer from every rank that is up.
