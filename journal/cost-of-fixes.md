# What the fixes since e3f1ec6 cost a plain call

e3f1ec6 and 825f0b2 ran in turn, five times each, on a virtual machine with 32 AMD EPYC cores. Each command follows `holdfast bench --seconds 3`.
The figures are thousands of calls a second, in the order of the runs. No run had an error or a wrong answer.

| Load | e3f1ec6 | 825f0b2 | Ratio of medians | The same for 3bba661 |
|---|---|---|---|---|
| `--ranks 32 --keys 100000` | 954, 944, 1008, 1034, 1123 | 948, 900, 975, 973, 956 | 0.95 | 1.01 |
| The same with `--in-flight 1` | 198, 203, 207, 190, 207 | 187, 190, 191, 184, 210 | 0.93 | 1.00 |
| `--ranks 16 --value-size 1MiB --keys 256 --in-flight 2 --skew 0 --gets 0` | 3.93, 3.67, 3.67, 3.77, 4.02 | 3.91, 3.80, 3.78, 4.02, 4.28 | 1.04 | 0.96 |
| The same with `--gets 1` | 24.5, 22.1, 22.0, 23.1, 23.5 | 23.7, 22.9, 22.7, 23.7, 23.1 | 1.00 | 1.00 |

Every pair of ranges overlaps. But small calls were slower in nine of their ten pairs, so they probably cost 5 to 7% more. Large values show no cost.
That covers the epoch that each answer now carries, the count of resent packets, the checks of admission, and the router's look at whether a hop is up.
The fixes were not measured one by one, and nor were waits, queues or the ensemble calls.

The last column is from four runs each on another machine, which differed by up to a fifth. So it does not show that the cost came after that commit.

## Again at 271f256

Since 825f0b2, a plain call also looks for a detour round a bad link, and each rank walks its keys every 6 s. The same commands, five times each in turn, with no error or wrong answer:

| Load | e3f1ec6 | 271f256 | Ratio of medians |
|---|---|---|---|
| Small calls | 878, 969, 964, 898, 867 | 899, 994, 960, 796, 827 | 1.00 |
| One in flight | 156, 205, 190, 169, 175 | 200, 186, 191, 153, 167 | 1.06 |
| Puts of 1 MiB | 2.60, 3.91, 3.93, 2.45, 2.44 | 3.90, 3.96, 3.54, 2.75, 2.52 | 1.36 |
| Gets of 1 MiB | 18.9, 22.1, 22.0, 13.6, 18.1 | 22.9, 21.9, 22.6, 18.4, 17.1 | 1.16 |

The host was busy in three runs of e3f1ec6 and two of 271f256, and that decides the medians. So these show no gain, and no cost beyond the one above.

## With all the fixes, at 5dc7961

The same commands, four times each in turn, on a quiet host, with no error or wrong answer:

| Load | e3f1ec6 | 5dc7961 | Ratio of medians |
|---|---|---|---|
| Small calls | 920, 972, 975, 957 | 838, 908, 916, 942 | 0.95 |
| One in flight | 168, 191, 197, 194 | 163, 183, 184, 176 | 0.94 |
| Puts of 1 MiB | 3.59, 3.71, 3.78, 3.99 | 3.65, 3.66, 3.59, 3.61 | 0.97 |
| Gets of 1 MiB | 18.7, 20.7, 22.0, 22.3 | 19.3, 21.8, 21.9, 21.9 | 1.02 |

Small calls were slower in all eight pairs, by about 5 to 6%, as at 825f0b2.
