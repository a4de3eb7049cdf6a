# A rank whose two senders were cut off too never heard of the job's end

Rank: 2. Status: fixed. Tests: `cases.links.third_cut_off_rank_gets_no_notice`.

**Found by** a model that tried to break the fix of [bug 640](640-stale-notice-ends-recovered-job.md), which caused it. The last release hung for any such rank.

**Cause.** Only a rank with the closing view left notices, and its senders had only had notices themselves.

**Fix.** A rank passes on the notice that it has heard. That still names the closing view, and counts only in its era.
