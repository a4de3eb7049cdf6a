# Writers that were given up

A dead guest's put landed 20 s late, over its restart's ([bug 2304](bugs/2304-dead-guests-put-overwrites-its-restart.md)). Guests have no names, so nothing links a restart to the process before it.

| Option | Verdict |
|---|---|
| Cancel a guest's writes when its connection ends | Needed, but a paused gateway reads the write before the end, and a host without power sends no end |
| Date a call by the kernel's time of arrival | It misses a write that a dead process's kernel sends again after a cut |
| Drop a silent guest's connection | The gateway would no longer see it exit, by which claims are given back early |
| **The guest dates writes and echoes by the gateway's clock** | Chosen. The hosts' clocks need not agree. A wrong estimate costs one round trip, as the refusal brings the time anew |

Only the chosen one was built.

## A fence, and a question

Dates alone had two faults. They stopped nothing that had left the gateway ([2463](bugs/2463-dead-guests-block-lands-late.md)), and they took a live guest behind a long queue for dead ([2461](bugs/2461-queued-writes-are-refused-for-ever.md)).

| Option | Verdict |
|---|---|
| A lease on each write, which its guest renews | A block would be at the mercy of every renewal, on the very link that it fills |
| The primary cancels a write whose key has changed since it came | A live guest's slow block would starve beside a busy writer |
| **The origin settles each write that it gives up** | Chosen. It deletes a special case: ranks' own writes were settled already |
| **A write from before its gateway's last change of standing is refused** | Chosen, for a gateway that cannot settle. Requests had the epoch, and views the time of that change |
| A longer limit on a write's age | Some queue is always longer |
| **Keep an old write, and ask its guest** | Chosen. A date is now only the short cut that spares the question |

A host that loses power sends nothing, so its guest's writes still run on for 2 s. Only a member that names its life is shut out at once by its restart.
