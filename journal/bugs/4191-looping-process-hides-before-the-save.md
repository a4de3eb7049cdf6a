# A member is not restarted if one process loops while another waits, before either has saved the step

Rank: 2. Status: open. Tests: `cases.members.spinning_process_hides_before_the_save`, `cases.members.spinning_process_hides_behind_the_filter`.

**Found by** a model testing [watched members](../watched-members.md).

**How it shows.** The ensemble idles until its time limit. `status` shows the member as waiting, with its age and the key.
It needs a process that loops after the step's last exchange of messages, as the others would otherwise block in MPI, which is found.

**Cause.** To the store, that process looks like one that sits in a broadcast while another waits for it.

**Why it is open.** Each rule that was thought of accuses some sound model, again after each restart, until it is given up.
The nearest compares the keys that each process has waited for. It fails if all read the same inputs, and then one waits for the rest.
A rule that followed [waits in a circle](../watched-members.md#waits-in-a-circle) was built, and removed for the same reason.

**Rank.** It was filed as 3, but the ensemble idles until its time limit.
