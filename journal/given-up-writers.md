# Writers that were given up

A dead guest's put landed 20 s late, over its restart's ([bug 2304](bugs/2304-dead-guests-put-overwrites-its-restart.md)). Guests have no names, so nothing links a restart to the process before it.

| Option | Verdict |
|---|---|
| Cancel a guest's writes when its connection ends | Needed, but a paused gateway reads the write before the end, and a host without power sends no end |
| Date a call by the kernel's time of arrival | It misses a write that a dead process's kernel sends again after a cut |
| Drop a silent guest's connection | The gateway would no longer see it exit, by which claims are given back early |
| **The guest dates writes and echoes by the gateway's clock** | Chosen. The hosts' clocks need not agree. A wrong estimate costs one round trip, as the refusal brings the time anew |

Only the chosen one was built.
