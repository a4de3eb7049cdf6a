# One job in a directory

## The problem

Four faults had one root: nothing said which job a process belonged to, or which process led a directory.

| Fault | Why |
|---|---|
| Four processes that were each rank 0 of 1 all won the same `put_if` | Each wrote the meeting, read its own back, and launched |
| A rank of another batch job took a dead rank's place | Whoever could read the directory was a member |
| Ranks restored a mix of two snapshots | They compared first generations, which two snapshots of one quiet job share |
| A requeued job waited for nodes that were off | Only a refused connection proved a job dead |

## Replacing the record atomically

The launch is decided by one compare-and-swap on `holdfast.job`: rank 0 replaces the record that it judged dead, or fails.
The meeting stays a hint, so a rank 0 that dies while it gathers blocks nobody. The options were reasoned about; only the last was built.

| Option | Verdict |
|---|---|
| `flock` or `fcntl` | Lustre may be mounted without locks, or with locks that are local to a node |
| A lock file made with `O_EXCL` or `link` | Two processes that both find it stale each remove the other's new one. A holder that was only paused still writes |
| Bind a port | Excludes only within one host |
| Everyone writes a file, and then lists the others | Rests on a fresh listing, which NFS caches |
| Rename a directory that holds the draft onto `holdfast.job.claim` | Chosen |

A rename fails if the target has entries, and the server decides that. The holder's draft has a name of its own, so an evictor
removes that draft and no later one, and the evicted holder has nothing left to rename into place. The half second before an
eviction therefore affects only speed. The record's keeper uses the same swap: before, a survivor that was paused between
its read and its write could overwrite a later job's record. It was tested on a local file system only; NFS's repeated renames and stale handles are handled from its documented behaviour.

## The batch job

The identity is the allocation and not the step, as a job may use one step for each node, and another for a restart.
A process with no batch variables is admitted, since that is how ranks are restarted by hand, and how `ssh` starts them.
At launch a stranger is refused alone. Failing the start would let any stray job end this one.

A later run proves the earlier one over on the scheduler's word. PBS and LSF keep a job's ID over a rerun, and we know of no count of
runs in their environment, so their reruns still depend on refused connections.

With a rendezvous the secret comes from the user, and may be the same in every run, as rank 0's port is. A survivor could then pass for
a rank of the new run. So the run's number is hashed into the secret. A rank started by hand on a new host does not know that number, and tries
runs 1 to 33. A second secret on the listener would be tidier, but would put start-up into every handshake.

## The snapshot

Its identity is the hash of its manifest, which lists the hash of each file, so copies match and the format is unchanged.
A rank that restarts during a restore with another snapshot is not refused. It stays out until the others have loaded its share. It would have been
admitted a moment later anyway, and a `latest` link that has moved on should not cost the job a rank.
