# A live guest whose own puts fill a slow link gets hardly any of them stored

Rank: 2. Status: fixed. Tests: `cases.guests.queued_writes_are_refused_for_ever`, `guest.GuestPresence.AnAnswerHoldsBehindALongQueueButNotAcrossAGap`.

**Found by** a model testing the fix of bug 2304.

**How it showed.** Guests on links of 1 Mbit/s each made 40 puts of 50 KiB at once, which take 17 s. For 13 of 24 guests, in 3 of 3 runs, 30 to 35 of the puts failed, with a `retry_for` of 35 s.
At 1a94ae0c no put failed in 3 runs, and none did in the control, with one put at a time. It also showed with 100 puts of 10 KiB on a link of 0.5 Mbit/s. 24 guests that shared 20 Mbit/s were not affected.

**Cause** (read). `Guest::forward` dates a write as it queues it, and `Gateway::accept_write` refuses one that is over 1 s old once its bytes have crossed the link. The guest sends it again at once, behind the others.
So the queue stays longer than 1 s, and every try is refused. Why some guests escape was not traced.

**Fix.** The gateway keeps a write whose date is old, and asks the guest whether it runs. The answer holds for as long as the guest's packets come with no gap of a second, however old each is. So no value crosses the link twice. See `GuestPresence`.

**Test.** The case passes, also with `--control`, and so do the three of bug 2304.

**Cost.** The first such write after a gap waits for one round trip. A killed guest's writes that are in the network's queues can still happen, as its connection's end comes behind them.
