# `resume` refuses a process of the present life that is `keep` steps behind the others

Rank: 3. Status: open. Tests: `cases.checkpoints.slow_process_cannot_resume_its_life`.

**Found by** a model that tried to break [the rule of checkpoints](../checkpoint-lives.md) on real processes.

**How it showed.** A process that puts no part called `resume` after its fellows had saved two more steps, and got `Conflict`. One that had resumed found its step gone.

**Cause.** Every process of a life is given the step that the life began from, and rotation erases that like any other. A process that puts a part holds the others' steps back, so it cannot fall behind.

**No fix keeps both promises.** In both histories a writer resumes from step 1 and saves steps 2 and 3, with `keep=2`. In one there is no other process, and step 1 must now be erased, which a store with room
for three steps relies on. In the other a process has yet to call `resume`, and step 1 must stay. The library is not told how many processes a life has. A barrier after the `get` avoids it.

**Tried.** Rotation spared the step that the life began from. The case then passed, but `recipes.CheckpointLives` failed, as a third step stayed for the whole life. That costs every restarted model the room of one more step, and breaks the
promise that steps below the newest `keep` are erased. It was taken back.
