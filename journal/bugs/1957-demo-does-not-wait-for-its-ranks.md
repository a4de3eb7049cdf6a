# The demo could fail before its ranks had started

Rank: 3. Status: fixed. Tests: `cases.startup.demo_does_not_wait_for_its_ranks`.

**Found by** CI, once, under the address sanitizer: "no job has started".

**Cause.** The demo's guest waited only for a job that some rank had begun to open. It usually lost that race to the first of its ranks.

**Fix.** It waits for the start, as users' guests do.
