# Without Slurm, members started with SIGHUP ignored

Rank: 3. Status: fixed. Tests: `cases.hosts.remote_processes_ignore_sighup`.

**Found by** a model testing the launcher's changes. It was in no release.

**How it showed.** A member's script could not end a helper by SIGHUP.

**Cause.** Agents had begun to ignore that signal, so that ranks outlive a login session. A member's processes on its first host descend from the agent too.

**Fix.** A member's program starts with the default action. Ranks keep ignoring it, on purpose, and the manual says so.
