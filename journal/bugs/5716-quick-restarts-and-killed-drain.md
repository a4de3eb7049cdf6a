# Quick restarts may prevent all saves, and a killed `drain` may block `--respawn`

Rank: 2. Status: open. Tests: none yet.

**Found by** reading. Both were in [the leads](../leads.md), and neither has been shown.

- If ranks restart faster than a save takes, no save may ever end.
- A `drain` that is killed before its request is decided leaves its note in the job's directory. `JobNotes::may_restart` then holds back the ranks that it names.
