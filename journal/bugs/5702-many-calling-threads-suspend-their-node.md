# A healthy node is suspended as slow, because its program calls from many threads

Rank: 3. Status: open. Tests: `cases.overload.many_calling_threads_suspend_their_node`.

**Found by** a model testing the system's limits on real processes, at f119590d.

**How it shows.** A rank has two cores, and 256 or 512 threads that each make one small call after another. No link or core is full, yet the others' calls to its keys slow down, and its node is suspended. With 16 threads, which make about as many calls, it is not.

**Promise.** A node that is only busy stays in the job, and a program need not limit its calls.

**Cause** (read). The thread that serves the sockets gives up the rank's lock in each turn (`Loop::turn`), and then queues for it behind all callers (`FairMutex`), each of which must be woken. So each message waits for a whole round of the program's threads.

**To try.** The thread that serves the sockets goes to the front of that queue.

**Written, and not run:** the patch `program-cannot-hold-lock`. [Its entry](../weak-ranks.md) has the design.
