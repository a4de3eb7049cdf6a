# `launch` obeyed files in a directory that another user had made

Rank: 2. Status: fixed. Tests: `cases.launching.foreign_directory_is_obeyed`.

**Found by** a model testing the operator's tools.

**How it showed.** Another user made `holdfast-JOBID` in a shared directory, and with an empty file there had a healthy node given up.

**Cause.** Only the job's record had its owner checked.

**Fix.** `launch` refuses a directory, or a link to one, that belongs to neither its user nor root. Drain and stop notes count only if they have the record's owner.

**Cost.** A colleague's directory can no longer be `HOLDFAST_DIR` itself, though a new one inside it can.
