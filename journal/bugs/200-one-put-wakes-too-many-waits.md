# One put that woke thousands of waits overflowed a link, and the waits failed

Rank: 3. Status: fixed. Tests: `cases.calls.one_put_wakes_too_many_waits`, `sim.Waits.OneWriteWakesThousandsOfThemWithAllTheirValues`.

A model that recorded histories had 4,000 waits on one key, and put 30 KB there. The primary answered them all at once, the link dropped what exceeded 32 MiB, and about 1,000 waits ended every 3 s.

A held wait had no credit, which means any small value. It now gets its share of 256 KiB, and at least 64 bytes. A larger value is announced by its size, and fetched through the gate like any other read. The simulated test fails on the old code.
The cost is one more round trip for such a value.
