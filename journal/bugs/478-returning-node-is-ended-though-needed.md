# A job of three nodes did not serve again if a node was cut off and its spare was then lost

Rank: 2. Status: fixed. Tests: `cases.launching.returning_node_is_ended_though_job_needs_it`.

**Found by** a model that tried to break the fix of bug 469, which caused it.

**Cause.** The replaced node ends its ranks as soon as it reads the roster. If the spare is lost too, two nodes are left, which can neither serve nor take a snapshot. Both still hold all data.

**Fix.** A replaced node that answers again is a last spare, used only while the store does not serve and no other is to come. Its ranks start there empty, and are filled.

**What was considered.** Keeping the old ranks until the spare's have joined would bring bug 469 back, as they shut those out.

**Cost.** The job stalls until the spare has been silent for `--lost-after`.
