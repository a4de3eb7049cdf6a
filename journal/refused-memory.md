# Memory that the system refuses

Five ranks under `ulimit -v` wrote blocks until an allocation threw. Any exception stops a rank, so the write moved to the next
holder and stopped that one too. The budget knew nothing of the limit, and could not: the application may take the
addresses at any time.

## Options

| Option | Verdict |
|---|---|
| Only a budget that knows the limits | Misses an application that grows after `open`, and calls under way |
| Make every step safe against exceptions | Hundreds of allocations, in containers that we do not own. And a committed write cannot be refused. |
| Map the whole budget at `open` | Takes from the application what the store may never use |
| Our own `operator new`, with a private heap | Objects cross into the C++ runtime, which would free them with its own. Linked statically, it would replace the application's. |
| Find the room by trial mappings | A trial can make another thread's allocation fail |
| **Measure the room, refuse what is large, and finish the rest from a reserve** | Chosen |

## The design

1. **Room follows what can be mapped.** `MemoryGauge` reads the limits and the usage, each millisecond under a limit and ten times
   a second without. A rank's budget is at most 7/8 of what its copies have plus what is left. The other eighth is for the application and
   for calls under way; without it, repair would fill a rank until its application failed.
2. **A large value can be refused wherever it arrives.** The reader skips its bytes and delivers a refused value. An origin answers
   `Full` or `Unavailable`. A primary orders `Full`, through the log, since another attempt may have got through. A follower says so before the write
   is ordered. A learner gives up, unless its copy is done: the council may then list it, so it acts as a holder. A hop sends the origin elsewhere.
3. **Everything else succeeds**, from 32 MiB of addresses with no pages behind them. A `new` handler gives them up in slices, on our own
   threads and calls only. While any is missing, the rank has no room. With half gone, it refuses all values and shortens its queues.
4. **What cannot be refused is bounded.** An idle follower's last report may be any age, so a range has at most 1 MiB of small entries
   in flight, and a page of a copy has as much. The rest waits at the primary, which can refuse.

The protocol sees only `Host::spare_memory` and refused values, so the simulator needs no allocator to play all of this.

## What the first version missed

Six ranks and a guest, with 150 MiB to spare, wrote batches of five sizes from 10 bytes to 4 MiB.

- **`erase_prefix` failed on a full store.** Its new thread could not get a heap, for which glibc wants 128 MiB of addresses, and then each
  allocation took a whole page. Any late thread of the application would do the same to a step of the rank. So when fewer addresses than that are left,
  we tell glibc to share its heaps. That is the application's setting, and it lasts; smaller windows would have mended only our own thread.
- **A thread that kept taking every free page** got most of each slice, and the rank left after 10 s. Now a rank with no reserve stands
  still until there is memory, which to the job is a pause. It gave up after keeping a caller waiting for 1.5 s, until [standing-still.md](standing-still.md).
- **A put just after an erase was still `Full`.** A primary asks its own followers for fresh room, but they had yet to hear that other ranges' erases
  had committed, which an idle range told them after 250 ms. Of 16 MiB blocks, 0 or 1 fitted at once and 3 after a pause. An erase's commit now starts a round.

## Threads that start late

The test of `ulimit -v` failed 3 times in 24. Everything that a new thread needs came from outside the reserve.

| Symptom | Cause | Now |
|---|---|---|
| `erase_prefix`: "Resource temporarily unavailable" (all three) | No room for a stack of `ulimit -s`, 8 MiB | Every thread of ours has 1 MiB, from the reserve if need be |
| An abort: "cannot allocate memory for thread-local data" | By reading, not reproduced: in a library loaded at run time, a thread's first `thread_local` or exception calls `malloc` | We have no `thread_local`. Each thread, ours or a caller's, makes room and then has the runtime allocate its record of exceptions. |
| `MemoryError` | By reading: the erase's thread could not draw on the reserve | It can. While the reserve is in use, a scan holds one page at a time, not 32. |
| A store that was full at 15 MiB, not 47 to 70 | In 1 of 12 traced runs a rank had 62 MiB more mapped: the size of a heap. A gauge takes up to 100 ms to notice a new limit, and a thread can start sooner. | The limit is read before each thread starts. 0 of 60 runs. |

Stacks come from the reserve's first quarter, or 64 erases at once would use it all. Erases that get no thread take turns on one, which
may draw on the rest. Running them on the caller's thread was simpler and passed the test, but a call must return within 2 s.

## Copies that start together

Each learner checked its own range against the room, so after two crashes a lone rank accepted every range and reached 4.6 times its
budget. A rank now counts what all its copies have still to bring. The same run ends at 1.95 times.

## Cost

`holdfast bench --ranks 6`, in thousands of calls a second: the range of four alternating runs, on a shared machine.

| Load | Before | After |
|---|---|---|
| 128 bytes, 80% gets, 32 in flight | 353 to 586 | 464 to 524 |
| The same, 1 in flight | 56 to 74 | 59 to 68 |
| Puts of 128 bytes, 1,024 in flight | 652 to 720 | 609 to 766 |
| Puts of 16 KiB, 128 in flight | 59 to 79 | 60 to 85 |

## A limit that comes while a thread starts

A thread's creator checked for a limit on addresses, but glibc makes the heap at the thread's first allocation. A limit set just after `open` could fall between the two,
and the heap then took 64 of the 120 MiB that the test allows. The process's map showed it, and b7aa303 failed alike in 1 run of 10. The new thread now checks by itself, without allocating.

The test was also wrong: it copied a value of 16 MiB in a full process, where the application is left 2 MiB. It now compares the same bytes through `view`.
With 20 to 24 runs at once on a busy machine, 8 of 20 failed before, 2 of 24 with only the test mended, and 0 of 24 with both.
In one of those two, `erase_prefix` ended `Unavailable`. We did not trace that one.

## Still weak

- Strict overcommit is tested against files that stand in for the kernel's, not on a machine that has it.
- After a failover, a holder may have to take a large value that is already ordered. If it cannot, the range waits for its memory.
- A thread that takes every free page can still win the room that was made for another's record of exceptions.
- A page of a scan is a value that can be refused. With over a quarter of the reserve gone for 30 s, `erase_prefix` can end `Unavailable`.
- An application that installs a `new` handler after `open` displaced ours, until [one-way-out.md](one-way-out.md).
