# A launch that had refused a broken snapshot started empty when its script tried again

Rank: 1. Status: fixed. Tests: `cases.series.retried_launch_passes_over_refusal`.

**Found by** a model testing [consent to go back](../going-back.md), before its release.

**How it showed.** The only snapshot had lost its `origin`. The script removed it and tried again. That launch started empty and exited with 0, though the job gave no consent.

**Cause.** Only the refusal to go back took the launch off the list. After any other, the next try counted as new work.

**Fix.** Every refusal to resume takes it off.
