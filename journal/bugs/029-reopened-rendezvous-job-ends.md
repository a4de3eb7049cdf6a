# With a rendezvous, a store that was opened a second time ended when one rank paused

Rank: 1. Status: fixed. Tests: `cases.startup.reopened_rendezvous_job_ends`, `bootstrap.OneJob.EachLaunchAtOneRendezvousIsAJobOfItsOwn`.

**Found by** a model testing membership.

**How it showed.** A program closed its store and opened it again. After a pause of 2 s on one rank, every call on every rank ended
`Closed`.

**Cause.** The secret stood for the job, and both launches had the same one. Each host's record still said that this job had finished. The
woken rank read that, and told the others.

**Fix.** Each launch has a secret of its own, made from the meeting's secret and a random launch ID (`directory/launch_id`). The meeting's
secret now serves only to register and to probe. So the record, the restart notes and every connection belong to one launch, and a rank of
an earlier launch cannot even reach the next one's rank 0 on the same port. The case failed before and passes now. [Bug
28](028-stale-roll-ends-live-job.md) stops one rank's belief from ending the others.

**What was tried.** An ID beside the secret, the finder's idea, would have had to be compared at every use, and would have changed the
record's format. A job of the last release would then have read as no job, and been started over. The ID is the first 8 bytes of the secret
instead.

**Cost.** None measured.
