# A rank that shares its core starts each turn cold

## The problem

Under the calm load of 1,024 real ranks, the ranks' own code had 22% of the cores ([where-the-time-goes.md](where-the-time-goes.md)). That is 550 µs for a call, where a saturated benchmark needs under 30 for everything.

One machine shows the same. With 128 ranks on four cores at 47 calls a second each, `perf` gave 46% to our program, 15% to its libraries and 39% to the kernel.
No function of ours had 1%. But trivial ones had as much as any: `pthread_mutex_lock` 1.3%, `epoll_wait`'s wrapper 1.2%, `clock_gettime` 0.8%, `Peer::set_time` 0.6%.

So the cost seems to follow how many different functions a turn touches, not how many instructions it runs. Other processes have used the core since the rank's last turn, so its caches, address translations and branch history are gone.
That is an inference: the virtual machine has no counters of misses. It would explain why no single cut on the path of a get has ever shown.

## The options

Three runs on quiet cores, with the builds side by side. Cells are core-µs for a call, with the harness's own work and the heartbeats.

```sh
holdfast chaos --loopback --nodes 16 --ranks-per-node 8 --nodes-per-domain 2 --links 72 --blocks 0 --block-rate 0 \
  --ledger 50 --skew 0.8 --probe-rate 1.25 --seconds 6 --sample 256 --rate 20    # on four cores
```

| Build | 20 calls a second: user | Kernel | 47 a second: user | Kernel | Median call at 47, ms |
|---|---|---|---|---|---|
| Release | 433, 442, 430 | 407, 399, 380 | 327, 323, 314 | 254, 281, 283 | 5.4, 8.3, 4.5 |
| `-flto -fno-plt` | 416, 442, 455 | 391, 409, 405 | 325, 321, 338 | 271, 270, 262 | 5.4, 3.6, 5.4 |
| **Profile-guided** | 314, 325, 329 | 362, 402, 406 | 276, 249, 245 | 294, 295, 285 | 2.1, 1.4, 1.4 |

| `holdfast bench`, 16 ranks on eight cores, thousands of calls a second | One at a time | 32 in flight |
|---|---|---|
| Release | 43, 58, 70 | 291, 258, 256 |
| `-flto -fno-plt` | 52, 56, 71 | 277, 281, 275 |
| Profile-guided | 75, 68, 75 | 301, 336, 267 |

- **Link-time optimization gains nothing,** and was not kept. The sources are already compiled in five units.
- **A profile takes a quarter off the user time,** and 10 to 15% off the whole. It puts the code that a turn runs side by side, and its rare branches elsewhere. The training job has the shape of the first load at half its size, so other loads may gain less. The benchmark's runs are too scattered for a figure.
- Huge pages for the heap (`glibc.malloc.hugetlb=1`) showed no gain in two pairs on crowded cores: 969 and 800 µs against 803 and 822.

## The choice

`packaging/build-profiled` makes that build, and `cmake/Profile.cmake` has its flags. It is not the default, as it takes 6.5 minutes instead of 2.5 and must run jobs, which a packager's sandbox may forbid.
The test suite has not run on such a build; only the checked loads above and that of [cheaper-blocks.md](cheaper-blocks.md) have. GCC 12 warns inside Abseil's `inlined_vector.h` there, so it cannot treat warnings as errors.

## What stands in the way

The kernel has half of what is left, for the packets and wake-ups of about 11 messages a call. The other half is still cold code.
`Peer::flush` asks eleven parts what is due in every turn, and `Coding::tick` seven more, though a small call concerns two or three. In the profile, those that move no small call have 0.2 to 0.35% each.
A flag for each part that says it has nothing to do would save a few percent in all. It was not built, as a part that forgets to set its flag would stall.
