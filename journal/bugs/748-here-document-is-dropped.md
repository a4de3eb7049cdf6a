# `launch` gave its ranks an empty input in place of a here-document, and said nothing

Rank: 3. Status: fixed. Tests: `cases.launching.here_document_is_dropped`.

**Found by** a model testing the operator's tools.

**Cause.** Ranks get the input by its path, which a pipe or a deleted file lacks.

**Fix.** `launch` copies such input to its noticeboard, which only its user can read. It copies a pipe without draining it, as a script's loop may read on.

**Cost.** A pipe whose writer has not finished is still not passed on, as it may never end. `launch` says so.
