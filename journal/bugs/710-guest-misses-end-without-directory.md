# A guest's calls never ended `Closed` if the finished job's directory was removed

Rank: 3. Status: partly fixed. Tests: `cases.clients.guest_never_closed_once_directory_is_gone`, `cases.clients.guest_without_rank_misses_end`.

**Found** by a model testing the clients. A monitor that repeats after `Unavailable` never ended. e3f1ec6 has it too.

**Cause.** A guest that was idle at the end learnt of it only from the job's record.

**Fix.** A rank that stops because the job has ended tells its guests so.

**Test.** The first case fails before the fix.

**Left.** A guest that has no rank at that moment, as its own has left and it has made no call since, still needs the record. A missing record and vacant ports are no proof:
a file system that is away after rolling restarts looks the same, which would bring [bug 11](011-guest-closed-by-old-record.md) back.
