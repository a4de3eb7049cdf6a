# A queue's result came up to 2.8 s after its submit

Rank: 3. Status: fixed. Tests: `cases.calls.queue_result_late`, `cases.promises.streaming_queues`.

**Found** in the project's own fault runs (F27 in [promises.md](../promises.md)), and then allowed by the manual.

**Cause.** A later submit waited for room for its own 1.6 s, though a success was ready to be collected.

**Fix.** Uncollected results of any outcome bound the wait. Applied strictly, that would refuse every call of a program that submits for ten seconds and only
then collects. So successes count only for a
caller that goes by turns ([bug 132](132-queue-refuses-in-calm-job.md)), a submit gets at least 0.1 s, and results that the caller has left for over 2 s no longer count. The manual's
exception is gone.

**Test.** The case fails on e3f1ec6 and passes now.

The scenario `streaming_queues`, which broke the bound only in some runs, kept it in 5 of 5. So did the three floods of `bench/overload open link=1g` that had taken up to 2.62 s:
`op=get size=30KB times=10`, `queue=500 op=get size=1MB times=10` and `size=16MiB times=2`. So did `bench/bad_links.py chassis-returns`, in 6 of 6.

**Cost.** A large submit behind an uncollected result has less time to find room, so more of its calls can end `Unavailable`.
