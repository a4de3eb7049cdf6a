# An outside reading of the code

The reviewer was a model that had written none of the code. It read `src/replication` and `src/peer`
whole, nearly all of `src/membership`, the sockets, loop, links and start-up of `src/net`, the
snapshot and restore code, and the simulator's checks. It did not read `src/kademlia`, the table,
the codec, the bindings, or most of `harness/` and `cli/`.

## Faults in the protocol

All were found by reading, after thousands of seeds had passed.

| Fault | Shown by | Fixed in |
|---|---|---|
| **A wrong answer.** A parcel of restored keys was indexed in the log's tail under its first key, with version 0. If a repeated parcel was uncommitted when the restore ended, `put_if(key, 0)` won on a key that existed | `tests/peer/restore_test.cpp`, which fails without the fix | 94de326 |
| A follower kept a large value for 10 to 20 s, outside the budget, if its write was settled before it arrived. Under overload that could be most values | A unit test; the growth was not measured | 94de326 |
| A wait in a process that a restart had replaced ended `Timeout` at once, not `Closed` | `tests/sim/replaced_test.cpp`, which failed before | 84355e2 |
| A learner that failed after its promotion was asked for held up its range, yet the council took the promotion for one that can wait | A unit test; the stall was not measured | 81a56c6 |

No fault was found in tail agreement, confirmed reads, merged reads, a copy that races the log,
settling, or Paxos across views. That is an argument, not a proof.

## What the code assumes of other systems

No NFS or Lustre mount was at hand, so the three fixes follow the manuals and were not tried there.

| Assumption | Source | Verdict |
|---|---|---|
| A successful `write` stored the job's record | close(2) | **Wrong** on NFS and under quotas: an empty record could replace a good one. It is now synced first (6bb8e2b) |
| Opening `HOLDFAST_DIR` refreshes what NFS has cached | nfs(5), `lookupcache` and `acdirmin` | **Wrong** if the directory itself is missing, as with the sample Slurm script: that answer can last 30 to 60 s. Its parent is now opened too (6bb8e2b) |
| A failed `rename` renamed nothing | rename(2), Bugs | **Wrong** on NFS. A snapshot now looks for its own file in the target (787f84f) |
| A snapshot lasts once its files and directories are synced | fsync(2) | Holds |
| A short read drains an edge-triggered socket | epoll(7) | Holds for streams |
| Closing a socket ends its events | epoll(7) | Not while a forked child has it, but connections put up with stray events |
| `accept` can fail for one connection and work again | accept(2) | Holds; the listener tries again |
| The user timeout also covers a peer that does not read | tcp(7) | Holds |
| TCP option 45 is the least resend time | Patches to `linux/tcp.h` | Holds |
| The clock and its timers run on through a suspend | timerfd_create(2) | Holds from Linux 3.15 |
| `--no-kill` is needed on both `sbatch` and `srun`; the topology address runs from the top switch to the node | sbatch(1), srun(1) | Holds |
| `--enable-recovery` exists | Open MPI's mpirun(1) | Holds; that page promises no more than "recovery from process failure" |

The manual pages were Debian 12's, but for nfs(5), which was read in excerpts of nfs-utils patches.
The cgroup code and the use of `MPI_Allgather` looked right, but were compared with no document. No
useful document on Lustre's caching was found.

## Tests that their authors had changed

| Change | Verdict |
|---|---|
| `Restart.EveryRankInTurn…` waited for the council (be1dcbe) | That hid a real fault. 682b441 undid it exactly, and it passed 20 of 20 runs |
| Smaller blocks in `tests/chaos/faults_test.cpp` (f46ec3a) | Sound. Without a sanitizer the limits are equal and no load is smaller. With one, values of 1 MiB and more go untested here |
| Smaller blocks in `machines_test.cpp` (f46ec3a) | **Weaker**, since it applied to every build. Restored for builds without a sanitizer |
| `sim/invariants.cpp` | Unchanged since it was added |
| The audit and the comparison of copies wait for rest (f0d4167, a7214ce, a7d1ca2) | Sound. The checks are the same, and failing to come to rest is a violation too |
| A range that looks lost is probed again (e7fb2ea); `close` is tested under faults (7a9d0df) | Stricter |
| The council is judged by the survivors' view (951569f); the storm ends once it is lost (b6b2d44) | Sound. Such seeds get a shorter storm, and more of `recover` |
| A seed may end as beyond recovery (f0d4167, narrowed in b6b2d44) | An exemption, but a fair one. It needs the council's majority and every holder of a range to die with a view that no survivor has, which is the case of `recover --accept-old-values`. The history so far is still checked, and the search prints the count: 1 of seeds 1 to 2,000 |

## Structure

No include pointed upward, and `tests/layers` now keeps it so. A search for repeated runs of lines
found 38 pairs; those in `src/` are lists of constants, includes or fields. Reading found a little
more, now written once: the host's name, the limit on ranks (three copies, with two values), and two
pieces of bookkeeping in `membership/spread`. One enumerator was unused. No trace of the
designs that lost (Asio, quorum reads) was found outside this journal.

## Left as it is

- A range keeps the results of each origin's last burst, up to 256 writes, until that origin writes
  to it again. They are not counted in the memory budget.
- Whoever keeps a running rank's view keeps all its successors alive. The library never does, and
  the simulator needs the sharing; `View::advance` now says so.
- If NFS reports a false failure for the rename of the job's record, a start fails with a clear
  error. That takes a server crash at that moment, and loses nothing.
- `membership/context.h` also holds `Settings` and `Host`, which replication and the peer use, and
  `wire/view_image.h` also holds the council's `Change`. Both are short, and splitting them would
  have touched most files.
- The simulator runs no restore, which is where the one wrong answer hid. That is the next thing
  to add to it.
