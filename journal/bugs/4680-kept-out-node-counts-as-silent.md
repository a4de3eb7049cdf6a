# `launch` replaces a node that runs and answers, as the store keeps it out

Rank: 3. Status: open. Tests: `tests/promises/run.py launched_flapper`, which is not in ctest.

**Found by** a model testing the launchers from outside. [The entry](../mechanisms-checked.md) has the runs.

**How it shows.** A host freezes twice for 1 s. With `--lost-after 5`, `launch` says about 5 s later that it is lost, kills its member, and spends a spare (3 of 3 runs).
The manual promises that only after `--lost-after` seconds of silence. The host reports all that time, and its member's calls succeed. No write is lost.
With the default of 30 s, up to six freezes of 1 s, each made as soon as the host was back in the store, did the same in 1 of 2 runs, after the fourth.

**Cause** (read, and it fits the logs). The store keeps a node that has dropped out repeatedly out for longer: 9 s and then 17 s in that run, and up to 80 s by the manual. The view lists it as silent meanwhile.
`Supervisor::is_silent_in_store` counts those rounds, as it cannot tell such a node from one that has lost the job's network.
It also misses a return that falls between two rounds. In that run the host was replaced 12 s after its last suspension, 30 s after the one before, and had been up for 0.9 s between them.

**Not tried.** The view could say that a node is only being kept out. Or the manual could say that a node which keeps dropping out is replaced, if that is wanted.
