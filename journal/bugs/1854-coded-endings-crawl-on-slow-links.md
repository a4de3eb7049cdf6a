# On very slow links, a coded job takes about a minute to hand over or close

Rank: 3. Status: open. Tests: `cases.promises.slow_hand_over`, `cases.promises.slow_last_snapshot`.

**How it shows.** The job has about 75 MB of blocks. When 10 of 16 ranks exit on links of 10 Mbit/s, their hand-over took over 68 s in 4 of 5 runs, and 60 s in the fifth.
On 8 Mbit/s, a close with its last snapshot took 20 to 49 s in five runs, where the checker allows 45. The links could carry that snapshot in about 10 s.

Every run that was allowed to end had all its data. The cause was not traced.

In four later runs on crowded cores the close took 35, 41, 54 and 56 s. In the last two, `close` ended `Timeout`, and the snapshot still had every write.
