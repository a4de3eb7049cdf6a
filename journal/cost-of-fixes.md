# What the fixes since e3f1ec6 cost a plain call

e3f1ec6 and 3bba661 ran in turn, four times each, on a virtual machine with 32 AMD EPYC cores. Each command follows `holdfast bench --seconds 3`.
The figures are thousands of calls a second, in the order of the runs. No run had an error or a wrong answer.

| Load | e3f1ec6 | 3bba661 | Ratio of medians |
|---|---|---|---|
| `--ranks 32 --keys 100000` | 795, 860, 878, 912 | 881, 885, 868, 879 | 1.01 |
| The same with `--in-flight 1` | 168, 159, 186, 192 | 162, 170, 183, 182 | 1.00 |
| `--ranks 16 --value-size 1MiB --keys 256 --in-flight 2 --skew 0 --gets 0` | 3.17, 3.41, 3.69, 3.48 | 3.34, 2.98, 3.27, 3.38 | 0.96 |
| The same with `--gets 1` | 17.4, 18.8, 20.3, 20.7 | 18.2, 19.3, 20.6, 19.6 | 1.00 |

The runs of one commit differ by up to a fifth, and every pair of ranges overlaps. So large puts may be 4% slower, and a few percent could hide in the others.
That covers the epoch that each answer now carries, the count of resent packets, and the checks of admission. The fixes were not measured one by one, and nor were waits, queues or the ensemble calls.

An earlier comparison, with a450ac7, showed no cost either. Other tenants disturbed half of its runs.
