# First use

A model that had not seen the code tried Holdfast from the README and its pages alone, against a copy
installed with `cmake --install`, on one machine. It then read the source, and fixed what it had met.
No person has tried it.

## What was tried

| Trial | Outcome |
|---|---|
| Fortran with `mpi_f08` under Open MPI: 6 ranks share arrays, one is killed, a snapshot is restored into 4 ranks | Five compile errors; once they were fixed, every array was right |
| Python and NumPy: 12 ranks on 6 nodes, one node is killed, a snapshot is restored into 2 ranks | Right at the first attempt |
| About 60 odd Python calls: key and value limits, odd bytes, wrong types, array layouts, counters at their limit | One piece of advice led to wrong data; one message misled |
| 18 bad environments, a stale directory, Ctrl-C | Each named its cause, but for two paths. A misspelt variable is ignored |
| `status` in its four forms, `get`, `put`, `scan`, `locate`, `snapshot`, `recover` and `plan`, while chassis died | No wrong value. Usage errors were poor, and `status` claimed too much |
| The manual's statements, by running them | Three were false. The table of odds, "`Closed` did not happen" and "writes that take no more room always fit" held |

The names were those of the intended interface throughout. The store itself never gave a wrong answer:
every fault was at its edge, in what it reads from users or tells them.

## What could have cost data or a job

**The manual's topology sample was misread.** A new test expected its 138 hosts and got 137. Without a
header, `gpu[1-2]n[1-8],login "Row 2, left"` was split at the comma, and `login` became part of the
domain's name. One chassis could so count as two domains, and hold every copy of a key.

| Option | Verdict |
|---|---|
| Always take the comma as joining hosts | Breaks `n1,Chassis 1`, which spreadsheets write |
| Refuse a comma row with a space if another row uses blanks | Written first, and dropped unrun: an existing test has such a mixed file, with only one sensible reading |
| Let a quoted domain decide; trust the comma only before a label such as `1` or `B` that is no row's whole domain; refuse the rest | Chosen. `n1,Row East` now needs quotes or a header |

**Following an error's advice scrambled an array.** `put` stores any array in C order. `get_into` refused a
Fortran-ordered one and advised `array.T`, which fills it in the other order. Better words would have
left a refusal of the very array that had just been put. So `get_into` now fills any layout, as `put`
reads it, at the price of a copy for those that are not contiguous in C order.

**"Five nodes in three domains carry on unaided" was false**, and neither `open` nor `plan` warned. The
rule also needs three nodes outside the largest domain. Each row is one run of real processes:

| Nodes in each domain | Killed | Afterwards |
|---|---|---|
| 3, 1, 1 | The large domain | Unavailable: two nodes are left |
| 4, 1, 1 | The two lone nodes | Unavailable: two of the council's three seats are gone |
| 4, 2 | The small domain | Unavailable: one domain is left |
| 2, 2, 1 | A domain of two | Usable |
| 4, 2, 1 and 4, 1, 1, 1 | The large domain; or two nodes outside it | Usable |
| 4, 3 | Two nodes of the small domain | Usable |

Stopping is right in the first three, since a further write would not survive what is promised. So the
claim changed, not the protocol: `open` and `plan` now say when a shape can need `recover`.

**`status` said "survives any one domain" of a job with no known domains**, even with all ranks on one
host, because a node with no domain counts as its own. It now says what it does not know.

## What only got in the way

| Met | Now |
|---|---|
| `holdfast_open_mpi` refused an `mpi_f08` communicator | It takes both kinds |
| Fortran's `down_ranks` and `snapshot` take an argument that no page showed | The API page lists them |
| A rank that died before `open` left the others silent for 300 s | Ranks 0 and 1 log what they wait for after 10 s |
| Usage errors exited with 105 to 109; `holdfast stats` got "A subcommand is required"; `--if-version -1` printed a limit of 309 digits; there was no `--version` | One line that names the mistake, and exit code 1 |
| With only dead ranks, `status` was "waiting for silent ranks" and never named `recover` | It names it |
| `status --watch` ended by blaming "the key's holders"; `scan` advised using "the same cursor" | Words that fit a command |
| Another Python version got "No module named holdfast._native"; a `datetime64` array was told to be an array | Each names its cause |
| A wrong `HOLDFAST_RESTORE` or topology path got little more than the system's error | They say what to check |

## Left as it was

- Fortran wants `1_int64` and `0_int64` for amounts and versions. The compiler's error is plain, and
  taking both kinds would double the eight forms of `put_if`.
- Misspelt variables are ignored: the tools and users' own scripts share the `HOLDFAST_` prefix.
- `holdfast run` does not end a job whose rank died before `open`, as it cannot tell that from a later death.

## What keeps the manual true

`tests/users/test_docs.py` runs the README's program and the tutorial pages. `test_reference.py` runs the
reference pages' examples, three of them at a smaller size, and checks every link. The chaos runs,
benchmarks and large simulations are too long for that, so only their options are checked to exist.
