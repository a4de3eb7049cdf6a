# After a reset, a finished ledger's results are short, with no error

Rank: 1. Status: fixed. Tests: `cases.coordination.results_of_finished_ledger_are_short_after_reset`.

**Found by** a model testing the clients, in release 0.7.0.

**How it showed.** The loop had ended, and a reset then took some pages. `results` left their tasks out and `result` gave nothing, so the manual's own example stored a wrong total.

**Cause.** An absent page passed for an unused one.

**Fix.** If a ledger was begun before the last reset, an unfinished task whose page lies in a reset range is `Lost` until it is finished again. The header notes the reset after which the ledger began, in a field that only its copies used.

**Cost.** A task that was never finished is `Lost` too in such a page. Asking whether the ledger had ended would spare it, but the reset can take that news as well.
