# The last snapshot is part of closing

The first design kept the council out of it: the lowest open rank held its own `close` back, saved, and then closed. Bugs 56 to 59 and 77 all came from that.
Nobody else knew whether the save was owed, under way or done, and nothing stopped writes meanwhile.

Now the view knows (`membership/view/view_last_save`).

| Stage | Entered by | Writes |
|---|---|---|
| Owed | The launch; or a rank with work to do joins or returns | Go on |
| Sealed | The council's first decision to close | Refused |
| Settled | A rank's report for this seal, of success or failure | Refused |
| Closed | The council's next decision to close | `Closed` |

Sealing raises every generation. A primary that lacks the sealed view can therefore neither commit once a follower has it, nor answer the saver's cut.
The rules for when a job may close are untouched, and apply twice.

## Options

| Option | Why not |
|---|---|
| A second rank holds its `close` too | Two can leave, and it stops no writes |
| Save again if anything changed after the cut | A guest that keeps writing would keep the job from ending |
| Refuse restarts once the save has begun | The restarted rank's work is then never done. Lifting the seal costs only another save |
| Close on the report itself | It would skip the waits for absent ranks, and need a copy of them |
| Learn the series from each rank's own variables | A rank that is restarted by hand may lack them. Rank 0's go into view 0 instead |

A failed save fails `close` on every rank. The manual said one, but with no council the survivors cannot agree on which.

While the view is sealed, leavers stay and keep their seats, a list that no copy can fill [turns thin](bugs/260-one-death-costs-last-snapshot.md), and repair makes only the copies that a range needs, as either would cost the save its cut.

## The runbook's job

`cases.launching.runbook_job_through_faults` takes it through a real Slurm 22.05 with a warning signal, a crash of all ranks, a drained rank 0 and two requeues.
In one run after the fixes of bugs 260 to 270, it ended with a calm run's result, and its watcher always found a whole snapshot.
