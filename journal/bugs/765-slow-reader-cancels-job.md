# A slow reader of `launch`'s output got a healthy job cancelled

Rank: 2. Status: fixed. Tests: `cases.launching.slow_reader_of_output_cancels_job`.

**Found by** a model testing the operator's tools.

**Cause.** The script copied the ranks' output in the supervisor's loop. A full pipe stopped the rounds, so a task took over, took the script for lost, and cancelled the job once the ranks had ended.

**Fix.** The output is copied on a thread of its own. The script says that it has ended before it waits for the rest to be read.
