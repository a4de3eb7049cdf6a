# `serve --stop` waits for proof

A job may have ranks that work beside its servers. If one of those runs `--stop`, the command cannot wait for the last snapshot, which follows that rank's `close`. So it exited with 0 once any rank seemed to work on. Servers passed for such ranks when they were silent ([751](bugs/751-stop-takes-silent-servers-for-workers.md)), cut off ([842](bugs/842-stop-takes-cut-off-servers-for-workers.md)), loading ([861](bugs/861-stop-takes-restoring-servers-for-workers.md)) or stalled on a disk ([2542](bugs/2542-stop-takes-stalled-server-for-worker.md)).

Only the last of these options was built.

| Option | Verdict |
|---|---|
| Each rank says whether it is a server | The first plan. It ends the guess, but beside a real worker 0 would still mean nothing ([2661](bugs/2661-stop-succeeds-beside-working-rank.md)) |
| Fail if a rank works on | Under `set -e`, `serve --stop; wait` would end a healthy job before it saves |
| Wait, unless a rank of this job is an ancestor of the command | Chosen |

A rank's thread is named after its launch, so `/proc` tells whether an ancestor is one. That rank learns the snapshot's fate from its own `close`. A rank that runs the command through `ssh` or `srun` is not recognised, and must not wait for it.

The command still fails if ranks that the job needs are silent for 30 s and are not suspended.
