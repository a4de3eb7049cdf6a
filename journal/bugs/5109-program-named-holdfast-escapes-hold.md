# A thread of a program whose name begins with `holdfast` could end its rank before the save

Rank: 1. Status: fixed. Tests: `cases.hosts.program_named_holdfast_escapes_the_hold`.

**Found by** a model comparing Holdfast with the sources of outside systems.

**How it showed.** `holdfast_model` called `_exit` from a worker thread, and all writes were lost.

**Cause.** Threads inherit their program's name, and any name with that beginning passed for one of the library's.

**Fix.** The guard matches the library's whole names, and traces any thread that has its program's name. The search for enclosing stores made the same mistake.
