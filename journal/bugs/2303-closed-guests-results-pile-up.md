# Ranks keep the results of each closed guest's last writes, far beyond their budget

Rank: 3. Status: fixed. Tests: `cases.memory.closed_guests_results_pile_up`.

**Found by** a model testing the core's calls through guests.

**How it showed.** Short-lived guests each overwrote the same 3,000 tiny keys in one batch, and closed. After 600 of them, four idle ranks with a budget of 4 MiB had each grown by 77 to 83 MiB (3 of 3 runs).
After 4,000 each had grown by 497 MiB (one run). The same 600 batches from four guests that stayed added 7 MiB.
The manual allows about 200 MiB and a tenth of the data, and `holdfast.h` puts these results at about 12 MB for 16,000 ranks.

**Cause.** `Records` frees an origin's results only when its next write releases them. A guest has an origin of its own, and sends no release when it closes.
So the results of its last window of writes stay on every holder until its gateway has served 1,000 more guests. They are not charged to the budget, and every fill copies them.

**Fix.** A guest says when it closes. Its gateway then sends one settle, which releases them all, to each range where the guest had over eight writes open. Killed guests are [bug 2600](2600-killed-guests-results-pile-up.md).

**Test.** The case was expected to fail until the fix, and passes with it, also with `--control`.

**Cost.** One write for each such range at a guest's close, and a look-up at the gateway for each write of a batch.
