# A quick build

A first `./run.sh` took 67 core-minutes: over half an hour on a laptop's two cores. CI compiled the library five times, and several
people who built side by side spent most of their time waiting.

## The cause

Each of the library's 235 files paid for the same templates. In three sampled files, parsing and instantiation were 68 to 84% of the
time. Including `wire/message.h` alone took 5 s, `membership/context.h` 8 s, and `cli/command.h` 10 s.

## Options

| Tried | Result | Kept |
|---|---|---|
| Precompiling our own headers | `relay.cpp` from 17-18 s to 11-13 s. The rest is code generation for the same templates | No |
| One unit for each folder | The library from 40.1 to 12.3 core-minutes | No |
| Four units for the library, three for the tools, two for the command | The library 7.3, and all of `./run.sh` 13.9, on two cores of a busy machine | Yes |
| No benchmarks in the demo's build | About 1.3 core-minutes less. `./run.sh build` still makes them | Yes |
| ccache, with paths relative to the checkout | A second checkout, tests included: 46 of 52 compilations hit, and 3.6 core-minutes in all. The misses are tests that have the checkout's path compiled in | Yes |
| `-Og` for the sanitized builds | One test unit from 38 to 25 s, in one run. The sanitized tests time their calls, and would run slower | No |

On an idle 32-core machine, with no cache, one run each:

| First `./run.sh` | b9d89b05 | 3ffd0e9a |
|---|---|---|
| Core-minutes | 67.1 | 9.8 |
| Seconds | 154 | 85 |

With all of 0.6.0's work, at 6ea51082, a fresh clone's `./run.sh demo --help` took 15.7 core-minutes with ccache off: 919 s in user mode and 23 s in the kernel. The aim was under 20.
That one run was on a crowded machine, with a load average of 41 to 76 on its 32 cores, so it cannot be compared exactly with the table. The largest compiler took 2.7 GiB.

The units are written by `cmake/Units.cmake` and not by CMake's `UNITY_BUILD`, whose files include by absolute paths and so differ
between checkouts.

## What it costs

**Speed: nothing.** GCC limits the growth of a large unit by inlining, so I feared slower code. `holdfast bench --ranks 64 --copies 3 --seconds 3`,
in thousands of calls a second, four runs each in turn:

| Load | Each file alone | Units |
|---|---|---|
| Small, 32 in flight | 747, 779, 789, 765 | 791, 798, 835, 831 |
| Small, one at a time | 202, 202, 203, 217 | 221, 196, 229, 227 |
| Puts of 1 MiB, 2 in flight | 5.1, 4.9, 5.2, 5.1 | 5.1, 4.9, 5.2, 5.1 |

The first row gained about 5%, presumably from inlining across files.

**An edit rebuilds its unit,** which takes 70 to 90 s where a file took up to 20. `HOLDFAST_APART` names files to compile alone, and the
`edit` preset sets it to all. Choosing them from `git status` was considered and not built: the first edit of each file, and each commit,
would still rebuild a unit.

**Private names meet.** [ci.md](ci.md) records a merged build that silently called a neighbour's overload, which is why the release
build had never been merged. `tests/layers` now refuses a repeated private name. My first version compared only sources with each other.
That missed the worse case: a private constant hides a header's constant of the same name from the unnamed namespaces of all later files.
`kMaxNameBytes` was 255 in two sources and 900 in a header. So headers' names count too. Each command got a namespace of its own, as all
have an `Arguments` and a `declare`.

**A missing include compiles** if an earlier file of the unit has it. clang-tidy still parses each file alone, from the `edit` preset's
commands, and fails on that.
