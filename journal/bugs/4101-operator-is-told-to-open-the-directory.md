# `status` under another account gave advice that could not help

Rank: 3. Status: fixed. Tests: `cases.members.operator_is_told_to_open_the_directory`.

**Found by** a model playing a weather lab's operator.

**How it showed.** It said to choose a directory that every rank can read and write, though the directory was open to all.

**Cause.** Only the job's user can read its record. The owner was checked only after the file had been opened.

**Fix.** The error names the owner, and the two commands that another account can use.
