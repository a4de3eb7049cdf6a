# A get of a hot block sometimes times out in a healthy job

Rank: 3. Status: open. Release 0.5.0 has it too. There is no test, as it has been seen only on 32 cores:

    holdfast bench --ranks 64 --gets 1 --value-size 1MiB --skew 0 --in-flight 4 --keys 128 --seconds 2 --warm-up 0.5 --copies 3

**Found by** [the comparison with Valkey](../performance-0.6.0.md). In about one run in three, one to three of some 45,000 gets end `Unavailable` after 1.6 s.
It also happens with coded blocks. No answer was wrong. In runs without an error the slowest get takes 0.3 to 0.4 s, while p99 is 0.04 s.

**Cause.** Not traced. The same load over 2,048 keys has had no error. So we suspect the readers of a hot block, which pull it from each other.
