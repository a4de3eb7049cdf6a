# A warning SIGTERM to the job's steps fails a `launch` whose tasks are just starting

Rank: 3. Status: open. Tests: `cases.operator.warning_to_starting_step_ends_its_tasks`.

**Found by** a model that tried to break the fix of bug 468.

**Cause.** A task takes SIGTERM for the job's end until it has read a roster, and a moment earlier has not blocked it. Its node then counts as lost, or the step fails.

No fix was tried. The store has not opened yet, so no data is lost. A rank that starts a moment later dies of that signal too, until its program has a handler.
