# Under `launch`, a rank's `echo > /dev/stderr` emptied its file, and its later lines never reached the job's output

Rank: 3. Status: partly fixed. Tests: `cases.launching.dev_stderr_drops_ranks_output`, `cases.launching.dev_stderr_empties_ranks_file`.

**Found by** a model testing the operator's tools.

**Cause.** A rank's output is the file itself, where `srun` gives it a pipe. A shell's `>` opens it again and empties it. The batch node went on copying from its old offset.

**Fix.** It copies a file that has shrunk from its start.

**Still open.** The file loses its earlier lines, as does any `program > log 2>&1`. The job's output lacks those that had not been copied, and some later ones if the file regrows before the next look.
A pipe would end that. It was not tried: the task would have to pump it, and a rank would block whenever its task does.

**Cost.** None is known.
