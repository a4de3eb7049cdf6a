# Ranks whose program had used up its memory stopped, and acknowledged keys were lost

Rank: 1. Status: fixed. Tests: `cases.memory.no_memory_loses_keys`, `runtime.Loop.AMachineWithoutMemoryStandsStillWhileItsCallersGetErrors`, `users.memory_limits`.

**Found** by a model testing under stress. One thread took all memory for 8 s while another made calls. The ranks logged an internal error and dropped their
copies. The same program runs on every holder, so keys went.

**Cause.** A step that found no memory waited under the loop's lock, but gave up after keeping a caller waiting for 1.5 s, since that caller might hold the
memory. Three places did not wait at all: the block pool's bookkeeping, and starting a thread for the log or for a snapshot.

**Fix.** A step never gives up, and callers no longer depend on it. See [standing-still.md](../standing-still.md) for the design and the options.

**Test.** The case fails on e3f1ec6 and passes now. The unit test holds a step for good, and checks that callers get errors and that the machine carries on
afterwards.

With its calls timed, the case's slowest batch took 1.61 s in three runs, and ended `Unavailable`.

**Cost.** With under a quarter of the reserve left, the process's own calls end `Unavailable`, erases too. A write that was under way when the rank stood still
ends `Unknown`, and since [bug 240](240-unknown-without-ticket.md) has a ticket.
