# A guest's calls never ended `Closed` if the finished job's directory was removed

Rank: 3. Status: fixed. Tests: `cases.guests.guest_never_closed_once_directory_is_gone`, `cases.guests.idle_guest_misses_end_after_its_rank_left`, `cases.guests.idle_guests_displace_each_other`, `cases.guests.idle_guest_misses_end_after_two_ranks_left`, `cases.guests.guest_without_rank_misses_end`.

**Found** by a model testing the clients. A monitor that repeats after `Unavailable` never ended. e3f1ec6 has it too.

**Cause.** A guest that was idle at the end learnt of it only from the job's record.

**Fix.** A rank that stops because the job has ended tells its guests so. A guest whose rank leaves or dies looks for another for 0.6 s, even while it is idle.
A rank that drops an idle guest for lack of places says so, and that guest stays away, or idle guests would displace each other for ever.

**Test.** The first two cases each fail before their part of the fix, and the third if a dropped guest is not told. With 210 idle guests for about 120 places, no connection changed in the 3 s after an attach or a kill.

**What failed.** At first a guest gave up at any second loss within the 0.6 s. A model that tried to break the fix made two ranks leave together, as the fourth case does. Now it gives up only if it loses the same rank twice.

**Cost.** An idle guest keeps a place at another rank.

**A guest that has no rank** at that moment, as its own is silent or has only just left, still needed the record. A missing path is no proof: a file system that is away after rolling restarts looks the same, which would bring
[bug 11](011-guest-closed-by-old-record.md) back. Holding a file open would make the removal fail on NFS. So a guest holds the directory itself, whose count of links shows a removal.
Its calls end `Closed` once that is gone, no new record is there, and every rank that it knows refuses. The last case shows it. NFS, where the handle goes stale, was not tried.

It costs each guest a descriptor. If the directory of a job that still runs is removed, a guest that all known ranks refuse is closed too.
