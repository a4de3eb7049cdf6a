# A drain that outlasted its command never moved its ranks to a spare

Rank: 2. Status: fixed. Tests: `cases.leaving.unfinished_drain_never_uses_spare`.

**Found by** a model testing the operator's tools.

**How it showed.** `drain --timeout` ended early. The rank left later, and stayed down beside an idle spare.

**Cause.** Only the command's last step told the supervisor.

**Fix.** The supervisor also reads it from the view.

**Cost.** None is known.
