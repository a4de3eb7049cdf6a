# A member lost its arguments from a lone colon on

Rank: 1. Status: fixed. Tests: `cases.launching.member_loses_colon_argument`.

**Found by** a model testing the operator's tools.

**How it showed.** A member that was given `0 : 100` got `0`.

**Cause.** `srun` takes a lone colon anywhere for the start of another program.

**Fix.** Such a command is quoted and run through a shell's `exec`.

**Cost.** None is known.
