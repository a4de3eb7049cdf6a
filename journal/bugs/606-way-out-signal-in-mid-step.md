# `users.way_out` failed now and then, as its signal could come in the midst of a step

Rank: 3. Status: fixed. Tests: `users.way_out`.

**Found by** CI, once. With 40 such jobs on 8 cores, 37 of 100 failed, and e3f1ec6 fails likewise.

**How it showed.** Five of six ranks exit from a signal handler while they wait. One went silent and was then dead, so the last rank held every key but could not serve without `recover`.

**Cause.** By the manual, such an exit is a crash if the signal comes while the thread works on the rank. The five alarms are milliseconds apart, and the first rank's leaving gives the others work.
So the test demanded a hand-over where the manual promises none.

**Fix.** Only of the test: its program takes the signal only while the wait sleeps in `epoll_wait`. The alarms, the number of ranks and the assertions are the same. None of 334 runs then failed under the same load, half of them of this way.

**What failed.** Blocking the signal for `close` too hung the test, since `close` sleeps on a futex and does no work.

**Not tried.** Having the library block signals while a caller works on the rank. Every such exit would then hand over, for two more system calls in each turn.
