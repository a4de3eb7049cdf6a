# A guest on a busy machine ended calls after 2 s

Rank: 3. Status: fixed. Tests: `guest.GuestOfRankZero.GivesUpSoonerWhenItHasLatelyWaitedForAProcessor`.

On 1,024 real ranks, five calls of one guest took 2.01 s while its machine was being refilled.

**Cause.** A guest gave up at 1.9 s however busy its machine was, and the outcomes then waited 110 ms for a processor.

**Fix.** It notes how late its timer runs, and gives up sooner by the rule that ranks use, up to 0.2 s. See [full-job.md](../full-job.md).
