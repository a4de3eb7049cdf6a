# The job's own save waits for no other

## The problem

A rank had one writer, and a range 64 cuts. One archive on a disk that hung stopped the last snapshot ([5302](bugs/5302-hung-archive-stops-last-snapshot.md)), and 240 archives on a slow one failed each other ([5310](bugs/5310-many-prefix-snapshots-fail-as-overload.md)).

## Writers

These were weighed on paper.

| Option | Verdict |
|---|---|
| One more writer, for all saves outside the series | The last snapshot is safe. But a user whose archive hangs, and who turns to a sound disk, hangs again |
| A thread for each save | Unbounded, and 64 saves would take 64 times the limit on disk traffic |
| A writer for each file system | Finding a path's device can itself hang, and the rank's loop would have to ask |
| Give a task up once its asker has gone | A thread in a hung `fsync` cannot be taken back |
| **A writer for each parent directory and kind of save, up to four, and one more for each more urgent kind** | It needs only the path. Threads start on demand, so a job that saves in one place still has one |

Four hung directories still stop saves to a fifth, but never the job's own. At the limit on threads all saves share the first writer, as before.

## Cuts

A range keeps 64 cuts for any save, 68 for the job's own and 72 for an emergency save. The asker states the kind.

A save that is crowded out gives back the cuts that it did get, or saves that each had some ranges would shut each other out. It then rests for up to 2 s, at random.
It has no time limit of its own. I first meant to give it ten minutes, but a save ahead of it may rightly take longer. Each of those fails after ten idle minutes, and a dead asker's cut expires in 30 s, so the wait ends.
On a disk that hangs, the 65th save therefore fails after 20 minutes, not ten.
