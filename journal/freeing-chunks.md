# Committing a large array, and freeing its chunks

Supersedes the part of [ensemble-calls.md](ensemble-calls.md) on sealing and on writers' notes.

## The problem

A large array is chunks under a random name, and a head that is written last. The head was committed by a put that was conditional on the key's
version. That cannot be fenced on an absent key, since an erase makes the key absent again. So a paused writer could commit after its chunks had been freed.

Each fix added a state: five stages of an upload, two marks, "void" heads that readers waited on, and readers that wrote. Five mechanisms freed chunks. A `wait`
could still see a put that never happened ([bug 804](bugs/804-void-head-wakes-waiters.md)), and chunks could still stay for good ([bug 96](bugs/096-chunks-never-freed.md)).

## Primitives considered

| Primitive | Verdict |
|---|---|
| **A put guarded by a second key of the same range** | Built. Ten lines in the core; entries and followers do not change |
| **A sweep of the keys that a rank leads** | Built |
| Multi-key writes by a tag | An array's chunks can exceed one range |
| A fence for "absent" | Needs tombstones, and leaves bug 96 |
| Keys that go with a member | Whether one is gone is often unknown, and always for a guest |
| Transactions | Their intents need the same collector, and would hold up plain reads and snapshots |

## The design

An array's list of uploads is its key's guard. A head is committed only at a version of the list in which its upload is open, so closing an upload fences its commit.
A chunk is then garbage if its upload is not open and the head, read afterwards, does not name it. Writers, erases, `erase_prefix` and each rank's sweep all apply that one rule.

A prototype ran 640 schedules of a writer that is paused and then killed, on `FakeJob`. Each half cures one fault:

| Simulated | A head lacks chunks | Chunks leak |
|---|---|---|
| Before | 8 | 62 |
| Sweep alone | 8 | 4 |
| Guard alone | 0 | 54 |
| Both | 0 | 0 |

## Finding the keys

| Option | Verdict |
|---|---|
| Walk every key, as before: 131,072 in 6 s | The time to free grows with the number of small keys, so it could not replace the writers' notes |
| Keep the notes beside the walk | Two mechanisms, and neither finds a chunk that lands after its upload was freed |
| **Tables index their chunks and lists** | Chosen. A store searches its key for a NUL, and a chunk of 4 MiB takes about 150 bytes more. Notes go: a writer renews its entry in the list |

Checking every chunk in every run would not scale. 4 TB are a million chunks, so two gets for each in 4 s would be 500,000 calls a second (calculated).
But one check is enough: a chunk that is not garbage has a listed upload, which stays listed until all its chunks are erased. Only a reset breaks that, and all are then checked again.
A list is checked when it or its head changes, or while it has an open upload. So an idle job makes no calls, where each rank made one, and two for each array, every 6 s.

## Who may close an upload

Anybody, safely. The rules only decide how soon room comes back, and that every put ends.

| Who | Closes |
|---|---|
| Its writer | At the end of the put, whatever the outcome |
| The sweep | At once if the writer is gone or the head names it; after 4 s without a renewal if its rank is down; otherwise after 60 s |
| Another write of the array | A first try of a rank that is down, and any try of one that is gone |
| `erase_prefix` | The same, and a first try whose chunks it found |

## Costs

Seconds for 256 puts of 8.8 MB by four ranks on three cores of a busy machine, in three alternating runs:

| | b9d89b05 | Now |
|---|---|---|
| 32 threads on one key | 4.07, 3.86, 3.84 | 3.46, 2.49, 3.18 |
| Each rank on its own key | 2.35, 1.90, 2.62 | 2.43, 2.25, 2.19 |

- Racing writers now all commit. Before, a loser returned the winner's version.
- Renewals share the list with commits, so many writers of one array conflict there.
- A read of a large array still reads the list, only because an old snapshot may hold a void head. That reads as absent, and the sweep erases it.
- An old snapshot that was saved during a put keeps that writer's note, a hidden key of under 1 KB that nothing reads.
