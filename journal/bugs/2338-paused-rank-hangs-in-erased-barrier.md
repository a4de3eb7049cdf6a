# A rank that was paused in a barrier hangs if the others have erased its prefix

Rank: 2. Status: fixed. Tests: `cases.coordination.paused_rank_hangs_in_erased_barrier`.

**Found by** a model testing the clients and connectors.

**How it showed.** A rank arrived at the barrier `cycle/1/done`, and was paused for about 4 s. The others passed with a list of all five, and one called `erase_prefix("cycle/1/")`.
The woken rank got neither the list nor an error (3 of 3 runs, and for 70 s in a fourth; 0 of 2 with another prefix erased). The others then waited for it in their next barrier.

**Cause.** The erase takes the attendance and the counters, as documented. The woken rank finds no attendance, and `Barrier::look` finds that nobody has arrived, so it waits for them all.
It does not notice that its own mark is gone, though there was no reset.

**Fix.** After each change of the view a waiting rank reads its own mark. If that and the attendance are gone, and there was no reset, the barrier is `Lost`. `resume_all` keeps its own rule: it looks at its life every 5 s.

**Test.** The case passes.

**Cost.** One get for each waiting rank and view.
