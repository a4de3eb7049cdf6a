# Folders that show the layers

`src/` had 21 folders side by side, and nothing showed which were deterministic. `peer`, `rank`, `runtime` and `policy` could each
have meant the others. `tools/` was product code, while `sim/` and `harness/` beside it were test code. The layers were checked, but only
a diagram showed them.

One scripted commit moved the folders and rewrote the includes. It changed no code, namespace, installed name or test name.
Older entries of this journal keep the old paths:

| Was | Is in |
|---|---|
| `src/{coding,flow,kademlia,membership,pacing,peer,replication,storage,transfer}` | `src/protocol/` |
| `src/{bootstrap,directory,guest,rank,runtime}` | `src/node/` |
| `src/{api,config,policy,recipes}` | `src/client/` |
| `tools/*`, and `cli` | `src/command/` |
| `cli/{bench,chaos,check,demo,sim}*` | `testing/commands/` |
| `harness`, `sim` | `testing/` |

`git log --follow` and `git am --3way` see through the move.

## Options

| Option | Kept | Why |
|---|---|---|
| Leave the includes alone, and give the compiler each layer as a search path | No | The commit would be smaller, but an include would not show its layer |
| Put `policy`'s `autosaver`, `outset` and `tenancy` in `snapshot`, as first planned | No | The last two include `config`, which includes `snapshot`. The two layers would have included each other |
| Keep all of `cli` in `src/command` | No | Five subcommands include the harness or the simulator, which start jobs with the launcher. With those five in `testing/`, nothing in `src/` includes test code, and the check needs no list of exceptions |
| A folder `health` for the detector | No | It and the council include each other. That needs a redesign, not a move |

## What the move showed

clang-tidy's filter of headers had never named `tools/`. Those headers are now linted.
The check that the protocol includes no threads, clocks or sockets had left out `coding` and `storage`. It now reads all of `src/protocol/`,
and allows `storage` its atomics.
