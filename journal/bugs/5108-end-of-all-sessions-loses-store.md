# When all hosts got SIGTERM, each ended as if the others went on

Rank: 1. Status: fixed. Tests: `cases.hosts.end_of_all_sessions_loses_the_store`.

**Found by** a model comparing Holdfast with the sources of outside systems.

**How it showed.** With logind's `KillUserProcesses=yes`, the script's death closes all ssh sessions. A stand-in sends every host SIGTERM and SIGHUP. The next launch was refused. A real logind was not run.

**Cause.** A host took any SIGTERM for its own loss alone, and ranks died of the SIGHUP.

**Fix.** If most hosts are ending, the job is saved and ended. Ranks on plain hosts ignore SIGHUP.
