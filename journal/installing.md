# Installing without root, and Fortran's flags

Supersedes in part [ci.md](ci.md), on which builds compile folders whole, and [bindings.md](bindings.md), on Fortran's arguments.

Only Debian 12 had been tried, and most supercomputers have neither it nor root.

## What a newer tool chain broke

GCC 15.3, CMake 4.4, fmt 12.2, Abseil 20260526, pybind11 3.1 and Python 3.14, from conda-forge.

| Fault | Cause | Fix |
|---|---|---|
| No `fmt::format` or `fmt::join` | They left `fmt/core.h` and `fmt/format.h` | The headers that have them in 9 and in 12 |
| The system's `sodium.h` with conda's library | Header and library were searched for apart | The header is looked for beside the library |
| Installing could not resolve Abseil | conda's compiler adds the search path itself, and CMake did not follow it for the executable | The build adds it too. The first try used the same spelling, so installing removed both, and the system's older libstdc++ was loaded |
| A wheel without libraries | It chose files by name, under `lib/`, assuming links | It follows what its programs load, and is refused if one is missing |
| No `epoll_pwait2`, in a benchmark | glibc 2.34 | The system call |
| Abseil did not compile, under Spack only | Spack passes `-march`, and Abseil then includes `bmi2intrin.h` directly | `-include x86gprintrin.h`. CI's conda build uses `-march=native` |

## Spack

Run, with Spack 0.23.0.dev0: `repo add`, `spec`, `install` from the checkout (as a debug build) and `load`, and then a Python and a Fortran job. The dependencies and
the compiler were conda-forge's, declared as externals. **Not run:** Spack building the dependencies, which needs their sources; and Spack 1.x. The
repository has the older layout, as that is the one that could be checked.

## The static library

`gfortran -static … -lholdfast` had to work with no further flags.

| Option | |
|---|---|
| Our objects as an archive, and the dependencies in `Libs.private` | Debian has no archive of fmt. A program's own Abseil would clash, and `new` could not be wrapped for our code alone |
| One object, with a private libstdc++ | Self-contained, but a shared yaml-cpp would throw through another runtime |
| **One object with local symbols, and `libholdfast.a` as a linker script that adds the C++ runtime** | Kept, and the only one that was built |

Two crashes came first. Weakening all C++ symbols, so that objcopy would hide the unique ones, also weakened the undefined ones, which became null. And
libgfortran calls `pthread_mutex_destroy` through a weak reference once any thread call is linked; the object now names all that it uses.

## Fortran

Under `-Ofast`, gfortran packs a section for a `contiguous` argument on the stack. That happens in the caller, so no flag of ours helps. The
arguments now take any layout, and the C file packs on the heap.

`-fdefault-real-8` changes the kind of a program's `60.0`, but not that of a compiled module.

| Option | |
|---|---|
| A module for each set of flags | Four builds, and users must pick the right one |
| A generic for each kind | Optional arguments make them ambiguous, and two numbers make four specifics |
| **`class(*)` arguments** | Kept. A wrong type is an error at run time. The first version read it as a large negative number, which a checkpoint accepts as a step |

flang 22 compiles the module, and CMake finds its own descriptor header. No program was run with it, as its runtime library was not to be had.

## CI

Its 30 minutes were stages in series. In one run on 32 cores, the release tests took 9 minutes for 2,050 s of test time, as those of real processes reserve
four cores each and mostly wait; ASan's took 8, and its build 6,100 processor-seconds.

- Linting, both sanitizer builds, ASan's simulated suites and the conda build were moved beside the tests, in the idle scheduling class. [ci.md](ci.md#builds-beside-timed-tests) says why they now end before them.
- The sanitizer builds compile folders whole on every machine. Users' builds by pip, conda and Spack do too, so that form needs the sanitizers anyway.
  The release build still compiles each file alone.
- The longest tests, and those that run alone, start first. pip's build no longer runs alone.
- The simulated ensemble hands a baton between threads. Its 20 seeds took 186 s in that run, and take under 20 on one core.
- Tidewater's arithmetic is not instrumented under TSan, which takes a fifth off its time. On checkpoints it copies each block once more, which takes that back.

## Old programs

Against this tree, the examples of ebc0968 and of b7aa303 build and run: the rings in four languages, the ledger, Tidewater, and the MPI programs under MPICH. Their rings also run
unrebuilt. The three Tidewaters print the same forecast. A snapshot of 3,000 keys from each restores whole, and opens whole with `open_snapshot`. Their Slurm script was not run.
