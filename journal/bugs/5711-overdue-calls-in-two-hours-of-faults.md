# In two hours of faults on crowded cores, six calls passed 2 s and memory grew by 12%

Rank: 3. Status: open. Tests: `bench/soak.py`, which is not in CI.

**Found** in [the last checks of 0.7.0](../last-checks-0.7.0.md#two-hours-of-faults).

**How it showed.** Of 2.8 million recorded calls, six were overdue, and the slowest took 2.67 s. Memory rose from 5,340 MB to 6,070 in rounds 3 to 5, against a limit of 1.1 times, and then stayed between 5,570 and 6,150. No answer was wrong.

**Cause.** Not traced. The calls may be those of bugs 115 and 1541. [The leads](../leads.md#from-the-work-on-benches) have a simulated job with a call that is 0.25 to 0.39 s overdue.
