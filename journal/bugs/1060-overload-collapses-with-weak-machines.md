# An overloaded job with two weak machines serves almost nothing, and suspends healthy ranks

Rank: 2. Status: partly fixed. Tests: `runtime.LinkPair.AViewPassesTheCallsThatWaitForItsConnection`.

**Found by** a model testing stress. A job that could serve over 500 calls a second served 10 to 98.

**Cause.** The start of the load overflowed the weak machines' queues. Inquiries, dials, scouts and repeated rounds then kept them full without any useful call.

**Fix, in part.** Scouts wait while answers are slow, and a view then resets no window. `bench/flat_overload.py --weak 4` measures such a job.
[flat-overload.md](../flat-overload.md) has each loop, its rule and its figures, and what is left.
