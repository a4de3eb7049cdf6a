# After a `drain` that timed out and was never granted, `--respawn` never restarted that node's ranks

Rank: 3. Status: fixed. Tests: `cases.respawning.undecided_drain_blocks_respawn`.

**Found by** a model testing the operator's tools.

**Cause.** The command's note stayed, as the council might yet grant the request, and launchers trusted it.

**Fix.** At its timeout the command marks the note as undecided. Launchers then go by the view.

**Cost.** A launcher attaches once for each failure of such a rank. A `drain` that is killed before its request is decided still leaves its note.
