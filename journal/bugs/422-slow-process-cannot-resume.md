# `resume` refuses a process of the present life that is `keep` steps behind the others

Rank: 3. Status: open. Tests: `cases.ensemble.slow_process_cannot_resume_its_life`.

**Found by** a model that tried to break [the rule of checkpoints](../checkpoint-lives.md) on real processes.

**How it showed.** A process that puts no part called `resume` after its fellows had saved two more steps, and got `Conflict`. One that had resumed found its step gone.

**Cause.** Every process of a life is given the step that the life began from, and rotation erases that like any other. A process that puts a part holds the others' steps back, so it cannot fall behind.

**Not tried.** Keeping that step for as long as the life lasts, which costs the memory of one more step. A barrier after the `get` avoids it.
