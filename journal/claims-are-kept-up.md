# A running store keeps its claim on its series up

This design has been replaced: see [a store saves in a series only while its first claim stands](first-claim-only.md).

**The problem.** A store made its claim once, as it opened. A successor that then died ([bug 2763](bugs/2763-woken-job-has-no-claim.md)), a move of the directory ([bug 2764](bugs/2764-renamed-series-lets-second-job-in.md)) or a full disk left it without one.
The next job to open then took the series from a healthy store.

**The rule.** The saving rank looks at the claim once a second, until the job is sealed. If it is missing, and the store could still save there, the rank makes it again (`policy/claim_keeper`).

- It checks the fence before and after. A store that starts also looks again after its own claim, so at least one of the two sees the other.
- The claim must have been unseen for 1.5 s. So a program can remove its directory on its way out, and a job that wakes from a pause acts at once.
- The rank holds a local name. A newcomer on its host, to which no store has answered, waits up to 5 s for a claim while that name is held.

| Other way, not built | Why not |
|---|---|
| Make the claim at each save | A job may save only at its end |
| Let the record's keeper do it | A series on a hung file system would hold up the job's record and its log |
| Never remove a paused store's claim | It mends only bug 2763, and each later start would wait 5 s for every store that lost power |
| Keep the claim beside the directory | The parent may not be writable, and can be moved too |

**A wrong guess.** At first a newcomer waited only if the series had no claim at all. After bug 2763's pause it has one, the dead successor's, so that left a race with the job that had just woken.
