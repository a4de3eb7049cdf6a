# One launcher, one load, one director

## The problem

The demo, `bench`, `chaos` and the tests were written side by side, and each had grown its own plumbing. A review
counted two fault directors, two workloads, three histograms and five launchers in the tests. `run` and `status`, which users
depend on, lived among the test code. The goal was one of each, and about 1,000 fewer lines.

## What is shared now

Lines are the net change in source files.

| Job | Where | It replaced | Lines |
|---|---|---|---|
| Start processes, apply faults | `tools/launcher`, `harness/faults` | The demo's own schedule, and a launcher that knew of faults | +70 |
| Keys, mix, latencies | `harness/load` | The benchmark's key names and mix, three histograms, two readers of a process's memory and time | -199, then +74 |
| Sort a chaos run's files | `harness/chaos/{worker,report}` | One flat folder | +4 |
| Ranks as threads, waits, namespaces | `tests/support`, `NetworkNamespace` | Three ways to open ranks, three to make namespaces, five polling loops, three bare forks | -164 |
| A command's arguments | `cli/command.h` | A shared pointer and a closure in each command | -40 |
| Other repeated set-up | The membership, snapshot and Python tests | | -51 |

The layer test keeps `harness/` out of `tools/` and out of the product's commands. Sharing also found a fault: only `get`, `put`, `scan` and `snapshot`
noticed that their output could not be written. `main` now checks that for every command.

## The wrong guess: 1,000 lines

The table sums to -306. We had counted the copies and assumed that all but one would vanish. But each copy was 10 to 60 lines and did
only what its caller needed, and the shared piece needs a header and the sum of those needs. The first step in the tests deleted about 720 lines and added 560.

Then we looked for the rest. A search for repeated runs of five lines found 164 pairs, of which 159 were alike only in shape, mostly
declarations and includes. A search for functions that nothing calls found none in `tools/`, `harness/` or `cli/`, and clang-tidy found about seven idle includes.
What would still lower the count is to merge small files or to drop a benchmark that the manual names. Neither makes the code better.

## The second pass: structure

Text was the wrong thing to search, we thought, so we read the tools, the harness, start-up, the settings and most of the simulator and the tests for
one job done in two shapes. The aim was 1,900 lines. We found 434, and 304 of those are one benchmark.

| Change | Lines |
|---|---|
| Remove `bench/table_bench.cpp` (last in commit 7696880). Tests now hold its memory figures; nothing times the table alone any more | -304 |
| The simulator's light load runs on its flood, and finds its probe keys as a chaos run does. 300 seeds, two traces and two measured runs gave the same output | -40 |
| A chaos run's costs travel in its samples and timeline, not in files of their own. Its observer is two functions | -37 |
| The history writer has no hidden inner struct | -22 |
| A scripted race checks its history as it ends. Of 41 tests, 29 had asked for that | -15 |
| The test of several machines starts them with `holdfast run` | -10 |
| One way to define a command; one formula for the odds in `plan` and `status` | -6 |

We judged the larger candidates by reading, and built none. The savings are estimates.

| Candidate | Lines | Why not |
|---|---|---|
| Membership's tests on the simulator's `Cluster` | 300 | They decide the fate of single messages, and their limits count steps of 1 ms. Over simulated TCP nothing can be dropped alone, so each would be another test |
| The demo as a chaos run | 250 | It shows that an application's result is the same to the bit. A chaos worker runs no application. The two already share launcher, director, script, history and checker |
| A plotting script for `--picture` | 110 | The installed command would need Python or gnuplot |
| The chaos report's text derived from its JSON | 110 | It would be a list of raw figures. The text sets repair against loss and storm against calm |
| JSON lines as the only history | 110 | The manual names both forms, and the 55 bytes a call that let a large job be recorded |
| One coordinator and plan for `bench` and `chaos` | 60 | The benchmark's needs only get and put, so that it runs on Valkey, and no client may die. A chaos run's uses `add` and `wait`, and outlives deaths |
| One set-up for the simulator's runs | 30 | Each draws its parts' seeds in its own order, so every recorded figure and seed would change |
| Derived JSON for histories and reports | None | Their names and units are a format that users read, and differ from the fields' |

Start-up, the directory, the settings, Kademlia and snapshots had no layer that only forwards, and a search found no member of their headers without a use.

## What stays apart

- **The benchmark's values.** It first took the workload's, in which every word depends on the stamp. Its large puts became 6 to 9% slower, so it got its
  own back: one repeated page, stamped at each page's start. That is the +74.
- **Two callers over one workload.** A chaos run records every try, retries, and settles unknown writes. The benchmark must do as little as it can between calls, and
  must drive Valkey too. They share what is drawn and how it is counted, not the loop.
- **Two kinds of job in the tests.** `tools::Job` runs programs. `TestJob` opens ranks as threads, for tests that read a rank's view or pass it a callback. Its `Child` is the
  launcher's `Process`.
- **The Python tests' ranks.** The test is itself rank 0, and talks to each other rank through its pipes. `holdfast run` offers neither. Tests that need neither use it.
- **Two networks.** Faults need a router that drops packets. The tests of start-up need hosts with several interfaces on bridges. They share the namespace, not the wiring.
- **Two descriptors.** The library's closes itself in a forked child. The launcher's must survive the fork, to hand over a namespace or a pipe.
- **`tests/promises`**, so that a fault in the harness cannot hide one in the store.

## Libraries

CLI11 parses the commands' options, and nlohmann/json reads and writes JSON. For the rest, none fits.

**hiredis**, for the Valkey client, would save about 130 lines. We built the client on version 0.14.1 and alternated the two: four clients, one shard of Valkey 9.1
with two replicas, three runs of 1.5 s. The machine was busy, so rates varied by up to two times, and only the clients' CPU time is given.

| Median CPU-µs a call | Ours | hiredis |
|---|---|---|
| 128 bytes, 32 in flight | 1.2 | 1.4 |
| Put of 1 MiB | 325 | 409 |
| Get of 1 MiB | 231 | 320 |
| Get of 8 MiB | 1,529 | 3,065 |

It copies each value on the way in and out. Clients and servers share the cores in the comparison, so that would count against Valkey and flatter us.

**The wheel.** Debian 12 has no scikit-build-core, and its meson-python needs a Meson build. Its `wheel` would write only the ten lines of `RECORD`, and
pip hides it from a build unless it may download it. See [bindings.md](bindings.md#building-a-wheel).

**The picture of a chaos run.** gnuplot, which draws the comparison, would have to be installed wherever `--picture` is used. Cairo would replace the three
functions that print tags, and leave the scales and the layout, which are most of the 142 lines. Neither was tried.
