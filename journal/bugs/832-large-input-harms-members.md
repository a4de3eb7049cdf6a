# With `--members`, an input of some megabytes killed or hung healthy members

Rank: 2. Status: fixed. Tests: `cases.launching.first_task_reads_input_hangs_member`, `cases.launching.unread_input_kills_members`, `cases.launching.members_get_no_input`, `cases.launching.members_input_runs_bashrc`, `cases.launching.members_input_drops_shell_options`.

**Found by** a model that tried to break the fix of [bug 775](775-members-get-no-input.md), which caused it.

**How it showed.** With 3 MB or more, a member whose first task alone read the input never got to its end. And when a task ended without reading it, the member was killed and given up. The second case showed that in one of four runs on a busy machine; the first hangs every time.

**Cause.** That fix gave the input to `srun`, which forwards one stream to all tasks and goes at the pace of the slowest.

**Fix.** Each task opens the file itself, in the shell that already kept a lone colon from `srun` ([bug 146](146-member-loses-colon-argument.md)). That is now bash, as dash drops exported functions, and it looks for the program in the working directory too, as `srun` does.

**What failed.** A plain `bash -c` ran `$BASH_ENV`, or `~/.bashrc` in a job that was submitted by `ssh`, which overrode the script's variables. A model that tried to break the fix found that. `--norc -p` kept both out, but replaced an exported `SHELLOPTS`, so that a wrapper lost `set -e` and a failed member passed for done, as the next model found. Now `BASH_ENV` is put aside until the `exec`.
`srun --input=FILE.%n`, with a link for each node, is Slurm's own way to have each task open a file. On Slurm 22.05 the step then never ended, even with `cat` for a program.
A step through `holdfast` itself was not built: an upgrade during the job may have replaced that file.

**Cost.** A member that has an input needs `/bin/bash` on its nodes.
