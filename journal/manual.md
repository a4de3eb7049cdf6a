# A manual that a newcomer gets through

## The problem

A model that tried Holdfast as a weather lab would found the manual exact but hard to read. Each fix had added a sentence, so rules
drowned in exceptions. Range, council, seat, view and guest were never defined. The README listed known issues before promises. No page went through a whole
ensemble, and the manual was not installed.

## Counts

From `wc README.md CHANGELOG.md docs/*.md`. The old text is at commit 0c8257ab.

| | Words | Lines |
|---|---|---|
| Before, all pages | 45,858 | 3,672 |
| Before, without architecture, testing and chaos | 36,223 | 2,968 |
| After | 14,595 | 1,638 |
| README, before | 1,611 | 126 |
| README, after | 548 | 69 |

About 1,800 words went into headers, which these counts leave out.

Between the two releases, the manual shrank and the code grew. These are of b9d89b05, and of 0.6.0 at the fix of [bug 1856](bugs/1856-launch-is-killed-before-its-note.md).

| | 0.5.0 | 0.6.0 |
|---|---|---|
| Words of the manual, with the README and the changelog | 51,910 | 15,426 |
| Its lines | 3,917 | 1,680 |
| Words of the README | 2,149 | 546 |
| Words of the changelog | 9,829 | 1,749 |
| Words of the contributors' pages | In the manual | 10,159 |
| Lines of `src/` | 54,448 | 70,637 |
| Lines of `include/` and `bindings/` | 5,750 | 8,821 |
| Lines of `tools/` and `cli/` | 8,844 | 10,503 |
| Lines of `harness/` and `sim/` | 15,281 | 17,074 |
| Lines of `tests/` | 56,892 | 69,881 |

## Choices

- **Rewrite, or shorten.** Shortening sentences while keeping every exception only makes more riddles. Each page was therefore written anew:
  the rule, what the user must do, and the reason. A call's finer limits went to its header.
- **Page names stay,** so that links from code and from other sites still work. One reference page was the alternative, but look-up is easier with one topic a page.
- **chaos.md is a contributors' page.** It describes the test harness. The runbook keeps what a site needs, which is the acceptance run.
- **Links in the installed manual.** The pages link to headers, examples, tests and the journal. Installing all of those would install most of the repository.
  Writing paths instead of links would make the checkout's manual worse, and nothing would check them. A web address does not exist. So `cmake/InstallManual.cmake` installs
  the examples, points links to headers at the installed ones, and turns other links into paths. `test_install.py` follows every link in a prefix and in the Debian package.
  A wheel has no manual, only the docstrings.
- **The guide is a test.** `tests/science` runs its commands as written, and compares its two exports with those of an unbroken run, byte for byte.

## Where each old section went

"Header" means `include/holdfast`. What is listed as left out describes how the product works inside, and asks nothing of a user. It is in the old text. The entries named cover the same subjects, and rules that no entry states are copied [below](#rules-that-only-the-old-manual-stated).

| Old section | Now in | Left out |
|---|---|---|
| README: known issues | known-issues.md, every row | |
| README: measured, promises, limits | README; the narrower limits in recovery.md, slurm.md, launchers.md, guarantees.md and ensemble.h | |
| CHANGELOG | CHANGELOG, with every upgrade step and all data to check | Lesser fixes: [bugs](bugs/README.md) |
| quickstart, install, zarr | The same pages, with the same commands | |
| api: calls, errors, calls that wait, many calls, components | api.md; limits on waits and queues in holdfast.h | The table of names in each language, which the headers declare |
| api: Python; C++; C; Fortran | The package's docstring; store.h, call.h and result.h; holdfast.h; the top of holdfast.F90 | |
| guarantees: promises, assumptions, giving up, odds | guarantees.md | |
| guarantees: errors, tickets | api.md; `holdfast_settle` | |
| ensembles: arrays, barrier, ledger, tasks that crash, log | ensembles.md; chunks, resets, second tries and retiring in ensemble.h; log.h | Times of takeovers: [failed-tasks](failed-tasks.md) |
| ensembles: reading a snapshot; other languages | snapshots.md; the headers and holdfast.F90 | |
| checkpoints | checkpoints.md and checkpoints.h | |
| overload: behaviour; limits | api.md and `holdfast_start`; known-issues.md | How gets are classed: [overload](overload-0.4.0.md#limits) |
| settings: variables, memory | settings.md | The least default budget: [default-budget](default-budget.md) |
| settings: beyond the budget | The end of holdfast.h | |
| command: status and its JSON, Prometheus, top | command.md; `holdfast_status_json` | The list of metrics, which the output describes |
| command: the other subcommands | command.md and `--help` | The demo's script, which it prints |
| topology, topology-files | The same pages; `plan --help`; the default copies in guarantees.md | Which thinned domains take copies: below. The list of refusals, as each error says what to do: [csv-tables](csv-tables.md) |
| startup: meeting, network, batch jobs, restart or new job, failures, guests, your process | startup.md | Collectors, the directory's files and polling rates: [startup](startup.md), [network-choice](network-choice.md) |
| startup: node names | topology.md | How tags are made: [node-names](node-names.md) |
| launchers | launchers.md | |
| slurm: options, ranks, faults, signals, batch node, MPI, large jobs | slurm.md and `launch --help` | What Slurm does in each case, and the timed start: [launch](launch.md) |
| slurm: stages | slurm.md, as one rule | How unnamed stages are matched: below |
| recovery: by itself, restarts, recover, lost keys, ending | recovery.md; exit handlers in holdfast.h | The five conditions for `--accept-old-values`, and how the notice of the end travels: below |
| runbook | runbook.md | |
| snapshots: saving, last snapshot, removal, all ranks die, restoring, errors | snapshots.md | The cases of private stores and of a directory's tenant: below |
| snapshot-format | snapshot-format.md, every field | |
| faults, performance, scale, overload: figures | Headline figures in performance.md. The pages are whole in [faults](faults-0.4.0.md), [performance](performance-0.4.0.md), [scale](scale-0.4.0.md) and [overload](overload-0.4.0.md) | |
| comparison | comparison.md; the other systems in [peers](peers.md) | |
| architecture, testing, chaos | docs/contributing, with only their links changed | |

## Measuring again

Each section of docs/performance.md has its set-up, its figures and its commands. Replace the figures and the page's first sentence, link to the new full tables, and
update the README's three lines. `tests/users/test_measuring.py` finds each script by the command that it runs.

## Rules that only the old manual stated

These are copied word for word.

### When `recover` asks for `--accept-old-values`

It asks only if the dead held most of the council's seats, and one of these is true:

- They span as many nodes and domains as a write needs, or all those of the survivors.
- A restart is on record that the survivors have not heard from. The command tries to reach it, and names it if it cannot.
  If it still runs, connect it first.
- It is on record that a range was about to serve erases without some holders, for lack of room, and the survivors never saw how that ended.
- It is on record that an earlier `recover` lowered what a write needs while some ranks only refused connections, and the survivors never saw how that ended.
- There is no shared record of those: the job uses `HOLDFAST_RENDEZVOUS`, its MPI ranks do not all share `HOLDFAST_DIR`, or `holdfast.restarts.*` was deleted from there.

### The notice of a job's end

With `HOLDFAST_RENDEZVOUS` or MPI, hosts may share no directory. There, two ranks leave a notice with their kernels, which resend it for a day, so a rank that was cut off hears
within about 2 minutes of the cut's end. It must be killed if both notices are lost: a firewall resets their connections or has forgotten them, their senders die or leave
during the cut, or the senders' hosts or containers are shut down or have no route to it for minutes. There is none after `recover` has declared it dead, or if the job closes without a council.

### Thinned domains

A domain that has lost over a third of its ranks, or a node that has lost over half, is given no copies beyond its ranks' own,
unless a key needs it to span three nodes and two domains. So a few ranks never fill up by standing in for many.
Several such domains do take copies if together they are large enough to replace those that a key lacks.

### Private stores, and one store to a directory

A private store neither saves there nor starts from there. That is one in another directory which a process opens while it has the store in `HOLDFAST_DIR` open or attached,
or which under `holdfast launch` and `run` has another size than the job. Any other `open` fails if a store that the process has open or attached saves in the same place. A forked child counts its parent's store in `HOLDFAST_DIR`. A job that has finished does not count.
For a guest that has changed `HOLDFAST_DIR`, neither does one that was killed on this machine, and if its job is only silent, or `--respawn` is restarting it, the new store is not private.
The store of a `holdfast run` that a rank starts in another directory, while the job's store runs, is private too. Under `srun` or `mpiexec`, it must descend from the process that has that store open.

The directory has one store at a time. While the store that saves there answers, any other that would save there fails in `open`. It may still restore from there.
If Slurm is ending that store's job, `holdfast launch` first waits for it, for up to 5 minutes.
A later run of a requeued job takes over at once. A store that is silent for 5 s, or a quarter of `HOLDFAST_TIMEOUT` if that is less, counts as ended, as does one whose `HOLDFAST_DIR` the new rank 0 cannot read.

### Unnamed stages

| A launch | Is the same stage as an earlier run's if it has the same |
|---|---|
| With `--stage NAME` | Name |
| That the script starts with `exec` | `HOLDFAST_SNAPSHOT_DIR` |
| Any other | `HOLDFAST_SNAPSHOT_DIR`, command and working directory, and no run has made that call twice |

So name stages that differ only in variables or input files, and those whose arguments or folders change from run to run.

Any other launch is new, and says that it starts from the beginning. But one without a name fails if it might be meant to carry on a stage that has a snapshot and no name:
one that was interrupted, or one in its own series that this run has not passed. The error names that snapshot. There is no such doubt if
`HOLDFAST_RESTORE` names that series, which is also how to have each stage carry on from the last. An interrupted stage then passes over newer snapshots that lack its own work, if its command is the same and its program had not closed the store.
Otherwise it may be on its next turn, as in a loop, so it fails and names both snapshots. A script avoids that if it skips finished stages, and gives each turn its own name.
