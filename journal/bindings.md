# The API and its bindings

The job: one contract for four languages, nothing blocking for over 2 s, over a million calls a second
through the non-blocking form, and Python within 5 µs a call of C++.

## One boundary

Only C is exported. The C++ API is headers over it, so the library's ABI does not depend on a user's
compiler, and there is one place for each rule. Every function returns one result struct by value.
A status plus out-parameters was the alternative: it needs a different list for each call, while a struct
serves single calls, batches and queues alike, and Fortran can return it.

Messages of data calls are literals, so a failed result needs no freeing and a batch of failures
allocates nothing. The price is that they name the limit but not the offending key.

## What a binding costs

`python3 bench/languages/costs.py` times the same calls from each language. The figures are in
[docs/performance.md](performance-0.4.0.md#what-a-language-costs).

- Python's methods are written in Python, over one native `run`, so that they can be typed and
  checked by mypy. The guess was that this layer and pybind11 together might pass the 5 µs allowed. They
  cost under 1 µs, so a hand-written CPython type was never built.
- `item.value` is real `bytes`. A `memoryview` would save a copy, but has no `decode`, and `json.loads`
  refuses it. The copy is made on first use, and `item.view` and `get_into` avoid it.
- Fortran's `get` copies the value into an allocatable string, so that there is nothing to release. That
  shows at 8 MiB; `get_into` is the call for blocks.

## Calls that cannot end in 2 s

A scan, a prefix erase and a snapshot take as long as their data. A scan is a cursor whose steps are
short, and it keeps a failed range to try again, so an error never loses its place. The other two are tasks
on a thread. A prefix erase uses `erase_if` with the versions that it scanned: with plain erases, one that
ended `unknown` could land after the task had finished, and take a newer value with it.

A batch is fed through a window, and each call gets only what is left of the batch's deadline. That was not
enough. The first limit, 2^20 calls, took Python 4.96 s to put and 3.56 s to get, although the library
stopped at 1.8 s: the rest went on converting arguments and making an exception for each refused call.
The limit is now 2^17, the deadline reserves 4 µs a call, and refused calls share one exception. Such a batch
takes 0.96 s to put and 0.64 s to get (6 ranks, a busy 32-core machine, one run each).

## Ending

A rank that returns from `main` early would take its share of the data along, so a C++ destructor, a `with`
block and Python's exit all close, which waits for the others. But after an exception the others may be waiting
for this rank's next put, and closing would hang the job. So those paths leave at once, as a crash does.

Ctrl-C needs no signal handler in the library: long waits call the user's `interrupted` function ten times
a second. Cutting them into short calls from Python would have turned a pushed wait into polling.

## What went wrong

- **Fortran strings.** One `type(*), dimension(..)` argument looked like it would take any value. gfortran 12
  passes a literal string to it with length 1, and a concatenation with length 0, so `put` silently stored
  the wrong bytes. `class(*), dimension(..)` reported wrong sizes too. There is now one procedure for scalars and one
  for each rank, and the test puts literals, expressions, sections and components.
- **MPICH.** `-disable-auto-cleanup` alone did not save the survivors: `mpiexec` 4.0.2 killed them all. With
  a shell as its child they lived until SIGUSR1 ended them. With the shell also ignoring SIGUSR1, they finish.
- **Slurm's topology under `mpiexec`.** A launcher may copy the batch script's `SLURM_TOPOLOGY_ADDR` to every
  node, which would put all of them in one domain. It is believed only from `srun`, or if it names this host.
  The first rule for "from `srun`" forgot that `srun` can set PMI's variables too; a test caught that.
- **Static Abseil.** Debian's archives are not position-independent, so they cannot go into a shared library.
  The few that are needed are copied beside it instead.
- **fmt as headers**, to save one more shared library, added 3 to 4 s to each of the two files timed, and 93
  files include it. It is now copied along like Abseil.

## Building a wheel

scikit-build-core is the usual backend, but pip would have to download it, and clusters are often offline.
The backend here is under 100 lines of the standard library around `cmake --install`. It makes no
source distribution, and its wheels are tied to the glibc and Python that built them.
