# The other processes of a member that was given up ran on

Rank: 3. Status: fixed. Tests: `cases.members.given_up_member_runs_on`, `batch.Dispatch.AMemberThatHasLostItsFirstNodeForGoodIsKilledFromAnother`.

**Found by** a model reading the launcher for other forms of [5203](5203-killed-member-passes-for-done.md).

**How it showed.** A member lost one of its two hosts, with no spare left. Its process on the other host ran until the job ended, and could still write.

**Cause.** Only a hung member was marked to be killed, and only its first node could do that.

**Fix.** Each host kills the processes of any member that is given up. Under Slurm, the member's first node that is not lost cancels its step.
