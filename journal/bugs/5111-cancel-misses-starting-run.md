# `--cancel` exited with 0 while a run that was starting went on

Rank: 1. Status: fixed. Tests: `cases.hosts.cancel_misses_a_starting_run`.

**Found by** a model testing jobs on stand-ins for ssh, PBS and Flux.

**How it showed.** The command came while the second run waited for the first to end.

**Cause.** It cancelled the last run that had a board.

**Fix.** It marks the newest run and then reads its board. The run writes its board and then looks for the mark. So one sees the other.
