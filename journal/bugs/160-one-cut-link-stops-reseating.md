# One cut link between two seats kept the council from ever filling a seat

Rank: 2. Status: fixed. Tests: `cases.recovery.one_cut_link_stops_reseating`, `membership.Council.FillsASeatThoughTheFirstCannotReachAnother`.

**Found by** a model checking records of calls.

**How it showed.** With a link cut that carried no writes, five seats were killed one by one, each after a full repair. The job then had no
majority. A seat's `leave` never returned either.

**Cause.** A new council had to answer the first seat's own probes.

**Fix.** After three probes, the first seat also asks the other candidates to probe one that is silent, and takes their word. The case
failed before and passes now.
