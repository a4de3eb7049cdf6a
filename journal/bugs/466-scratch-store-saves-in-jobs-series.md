# A scratch store of the job's size saved in the job's series, and the next job started from it

Rank: 1. Status: fixed. Tests: `cases.series.scratch_store_saves_in_jobs_series`.

**Found by** a model that tried to break the fix of bug 263, and left as a cost of bug 414. e3f1ec6 has it too.

**How it showed.** All ranks opened a second store in another directory. It began with the job's keys, and its last snapshot was the newest when the job died.

**Cause.** A store counted as private only if it had another size, as one of the job's size may be the program's only one.

**Fix.** A series has one store at a time. A store that a process opens while it has the one in `HOLDFAST_DIR` open is private, at any size and under any launcher. Any other second store that would save in the series of an open one is refused, as either may be the one that matters.

**Considered.** Making every store outside `HOLDFAST_DIR` private, or all but the first. A program that names its own directory, or one for each phase, would then never save.

**Cost.** A program with two open stores in directories of its own must give each a series. A store that is opened after the job's has closed still carries the series on, as any second `open` does.
