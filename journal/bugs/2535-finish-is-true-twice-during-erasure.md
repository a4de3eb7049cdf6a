# While a ledger's erasure is paused, its finished tasks are claimed and finished again

Rank: 1. Status: fixed. Tests: `cases.coordination.finish_is_true_twice_during_erasure`.

**Found by** a model testing the clients and connectors.

**How it showed.** All 200 tasks were finished. A guest was paused in the middle of `erase_prefix`, and another rank's loop then got 10 to 80 of them, with `finish` true for each
(3 of 3 runs, in the first round; 0 of 40 rounds in which the erasure ended first). With busy workers and no pause it did not show in 900 rounds.

**Cause.** As in bug 2533, the erasure takes pages before it has taken the header and all its copies. A worker that finds one of those makes the absent page again, with no task claimed.

**Fix.** That of bug 2533: no page goes while the header or a copy stands.

**Test.** The case passes, also with `--control`.
