# When a rank's threads put more blocks than it has room for, some never get a turn

Rank: 2. Status: open. Tests: `cases.overload.repeated_puts_of_many_threads_starve`.

**Found by** a model testing the system's limits on real processes, at f119590d.

**How it shows.** 300 threads of one rank each put 512 KiB. The link stays full, but some store block after block while others repeat one put for over 30 s.

**Promise.** The oldest call goes first, and every key is writable within 30 s.

**Cause** (read). A put that `Loop::admit` refuses, in `await_line` or for want of room, never reaches the `Origin`, whose `Refusals` give a repeat its age. So its repeats stay young, and lose to the threads that come just as a block has ended.

**To try.** As for [bug 5703](5703-patient-puts-of-many-guests-starve.md).

**Written, and not run:** the patch `oldest-caller-first`. [Its entry](../weak-ranks.md) has the design.
