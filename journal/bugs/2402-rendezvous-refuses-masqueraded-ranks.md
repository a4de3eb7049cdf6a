# A rendezvous refuses ranks whose connections are masqueraded

Rank: 2. Status: fixed. Tests: `cases.startup.rendezvous_refuses_masqueraded_ranks`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** Three hosts with source translation, and no forwarded port, did not start in 2 of 2 runs. The message says that rank 0 does not answer. They started in 2 of 2 through a shared directory, and in 2 of 2 at 1a94ae0c.

**Cause.** New with the fix of bug 2079. `Handshake::came_directly` excuses the source only in a hello for a named member, and a rendezvous is greeted as `kAnyone`.

**Fix.** The listener answers such a hello with its name and closes, and the dialer dials again by that name. The signed answer proves that the member has the port by then, so a relay gains nothing.

**Cost.** A second dial behind source translation.
