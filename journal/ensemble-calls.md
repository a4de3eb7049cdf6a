# Arrays, checkpoints, the barrier and the ledger

Supersedes [ledger-recipe.md](ledger-recipe.md), whose faults shaped the ledger here.

Two trial programs, an ensemble Kalman filter and a Fortran MPI model, each had to build these four from plain calls. The first
such ledger was wrong twice. None of them needs a new protocol, so they are built on plain calls (`src/recipes`).

## How the simulator runs them

| Option | |
|---|---|
| Callbacks or state machines | Each recipe is a dozen dependent calls with retries. Unreadable |
| C++20 coroutines | Would serve both, but every caller in the library blocks anyway |
| **Blocking code behind one small interface**; the simulator gives each program a thread and hands it a baton | Kept. A seed replays, and the sanitizers understand it |

## Arrays

[freeing-chunks.md](freeing-chunks.md) has since replaced this way to commit and to free.

A large array is chunks under a random name, and a head that is written last. The hard part is freeing chunks without
freeing those of a writer that is only slow.

| Option | Fault |
|---|---|
| List the uploads in the head's own key | The key exists during the first upload, so `wait(key)` wakes and `get_array` finds nothing |
| Free whatever the head does not name | A slow writer then commits an array with holes, over a good one |
| The writer checks that its chunks are there, and then commits | A pause between the two |
| **A second key lists the uploads. A commit is conditional on the version at the upload's start** | Kept. Once the head has moved, no older upload can commit, so it is garbage |

A writer that loses does not try again: the winner's write happened during its call, so it counts as having come just
before. That bounds the work when many write one key.

A dead writer's chunks may be the room that the next one needs, before the head has moved. So an upload is "sealed" by a
conditional write before its commit, and an unsealed one of a rank that is down may be given up. That costs one round trip.

Left: nothing frees a dead writer's chunks if nobody writes the key again; and a writer that is given up, puts more
chunks and then dies leaves those. A collector would need a scan of the whole job.

## Checkpoints

"Parts from before a restart never mix with those after it", and the interface has no word for a restart. It must be inferred, and
a process that merely starts late must not look like one, or a step never becomes whole.

| Evidence | Misses |
|---|---|
| Another handle has written this part | A crash before the part's first put |
| The handle was opened after the run's first put | Nothing, but it takes every slow starter for a restart |
| That, and a writer of the run is down | Guests, whose deaths nobody knows; and the case below |
| That, and more guests have asked for `latest` than there are parts | |

**The simulator found the last case in 4 of its first 40 seeds**, after all tests on real ranks had passed: a rank dies before its first
put and restarts, while the others live on. No slot is taken and no writer is down. A restarted rank that comes late now begins
a run if the job has had a restart since the current one began. Then 240 of 240 seeds passed.

A survivor and a woken zombie look the same, so both are refused until they call `latest`. One record holds it all, so the puts of a step
take turns. A counter for each step would scale further, but needs a second record to be repeatable.

## The barrier

| Option | |
|---|---|
| One counter | Says how many, not who; and cannot leave out the dead |
| A tree of counters | When a rank fails, all others must climb again, or leaders must be chosen at each level |
| **Counters of 20 ranks, and the lowest working rank gathers them** | Kept. 800 gets at 16,000 ranks. A conditional put decides, so a second gatherer is harmless |

The independent check hung it at once: the lowest rank arrives, times out and goes on with its work, and nobody gathers. The simulated
programs never gave up, and the one test with a timeout called again. Marking that in the rank's bits fails for a rank whose call ended in an
error. So every waiter also looks, the n-th working rank every n quarter-seconds, and reads one counter unless that one is complete.

## The ledger

| Option | |
|---|---|
| A key for each task, and a read of a marker after each claim | Two calls in series for a claim, and the marker is a hot key. Ending needs a read of every task by every rank |
| The finish is a put of a new key, and then the marker is read | The last finisher can see "retired" because of its own finish, and say no |
| **32 tasks a page; a claim and a finish are each one conditional put of it** | Kept. Retiring erases the page, which voids every version of it. Only a page's maker reads a marker, of which there are up to 1,024 |

A tree of bit masks over the pages lets a rank skip what is finished, and see the end without reading the pages.
