# A step that every writer saves twice can stay a mix of both saves

Rank: 1. Status: open. Tests: `cases.checkpoints.two_saves_of_a_step_are_mixed`.

**Found by** a model testing the clients and connectors.

**How it showed.** Three ranks each put step 100 with state 1, and then with state 2. Rank 0 was done before the others began. All six puts were OK, but a resume gave the states
2, 1 and 1, though "a step that is put again is replaced once it has all its parts again" (3 of 3 runs; 0 of 2 if the writers keep pace).

**Cause.** Rank 0's second part takes the place of its first in the unfinished save (`CheckpointWriter::store_again`), which the others' first parts make whole.
Their second parts begin a new save, which never gets part 0, and which the resume discards. `cases.checkpoints.second_put_of_a_part_is_lost` demands the first half of this,
so a fix may have to make a put wait or fail.

**No fix that keeps the present rules.** Up to the last put, the two cases make the same calls in the same order: part 0 twice, and then each other part twice. Here the second save must then be whole.
There it must not be, as part 0 of that save is still to come, and a crash would leave a mix. So the caller has to say which save a put belongs to, or a second put of a part must wait until its step is whole.
Waiting would break the programs of that other case, which work in the last release. Neither was built.

**Checked again,** by reading. Three more rules were weighed, and none was built:

| Rule | What it breaks |
|---|---|
| A part's nth put belongs to the nth save | The other case gets an older value for an acknowledged put |
| A resume completes the second save with the parts that were put twice into the first | Both cases would pass. But the other case's program, if it crashes before its last put, would resume from a mix, where today it is right |
| A resume discards a step that is in such doubt | That program would lose a whole step, and with `keep=1` its only one |
| A second put waits a while for its step to be whole, and then replaces the part | Both cases would pass, but writers that lag by longer would mix as before |
