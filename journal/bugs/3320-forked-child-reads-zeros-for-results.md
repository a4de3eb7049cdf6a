# A ledger's results that a rank has read turn to zeros in its forked child

Rank: 1. Status: fixed. Tests: `cases.processes.forked_child_reads_zeros_for_results`.

**Found by** a model testing the clients in C and C++.

**How it showed.** Each of 3 ranks read 60 results of 100 KB with `holdfast_ledger_results`, and forked a child that only compared them. In the children 60 of the 180 were wrong, with no error (3 of 3 runs; 0 of 2 with `holdfast_ledger_result`). C++'s `ledger.results()` gave 40 wrong of 200. Python and Fortran copy the records at once.

**Promise.** log.h: what a read returns lasts until `holdfast_free_records`.

**Cause.** A forked child drops the pages of each stored value of 32 KiB or more that was never lent to the program (`drop_in_child`, src/base/value.cpp). `share_value` marks a get's value as lent, but `hand_over` in src/api/c_log.cpp does not mark its records. A result that the rank reads from its own copy shares those pages. 1a94ae0c has it too (1 of 1).

**Fix.** `hand_over` marks each record as lent. No other call of the C API hands out a stored value's bytes without `share_value`.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** None.
