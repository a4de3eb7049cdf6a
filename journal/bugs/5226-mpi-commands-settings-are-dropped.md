# Settings that the `--mpi` command gave did not reach a member

Rank: 3. Status: fixed. Tests: `cases.hosts.mpi_commands_settings_are_dropped`.

**Found by** a model testing the fix of [5207](5207-unset-variable-reaches-the-ranks.md), which had caused it. It was in no release.

**How it showed.** With `mpiexec -genv HOLDFAST_RETRY_FOR 77`, the member lacked that variable.

**Cause.** Every `HOLDFAST_` name that the script lacked was taken for a stray.

**Fix.** They are judged like any other variable, by what the hosts' agents were started with. Only `launch`'s own names are always dropped.
