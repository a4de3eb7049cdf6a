# After a restart, puts of blocks end `Full` in a nearly empty job with two large nodes

Rank: 3. Status: fixed. Tests: `cases.coding.restart_makes_uneven_store_full`.

**Found by** a model testing the core, from reading `Services::room`.

**How it showed.** Two of eight nodes had a budget of 8 GiB, and the others 1 GiB. Two small ones were killed and restarted. Then 2 to 20 of 40 puts of 200 KB ended `Full`, with no rank above 6% of its budget
(5 of 5 runs). `retry_for` does not wait that out. With even budgets all puts succeeded (3 of 3). It lasts only while the restarted ranks wait for their first copy, so a run may miss it.

**Cause.** In a job that is so uneven, `View::capacity` is not 0, and `Services::room` limits a rank to a share for each range that it holds. A restarted rank holds none until the urgent copies are done.
So its room is 0, yet it is a keeper from the start, and one keeper's `kFull` ends the put.

**Fix.** `Services::share_of` gives a rank the share of at least one range, and counts its fragments as the blocks of just that many ranges.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** None.
