# What the fixes after 1a94ae0c cost a call

`holdfast bench --ranks 16 --seconds 3` ran on an idle virtual machine of 32 EPYC cores, three times for each commit, in turns. The figures are calls a second: the median, and the range. No call failed or was wrong.

| Load | 1a94ae0c | a1b02f04 |
|---|---|---|
| `--value-size 128` | 621,000 (613,000 to 674,000) | 647,000 (549,000 to 659,000) |
| `--value-size 1MiB --gets 0 --in-flight 2` | 6,972 (6,618 to 7,350) | 6,914 (6,093 to 7,086) |
| `--value-size 8MiB --gets 0 --in-flight 1` | 879 (860 to 1,048) | 865 (788 to 895) |
| `--value-size 8MiB --gets 1 --in-flight 1 --skew 0` | 1,957 (1,885 to 2,041) | 1,880 (1,793 to 1,882) |

Only large gets fall outside the old range, by 4% at the median. Puts were expected to lose more, as the [parity kernels](symbols.md) are slower by themselves.

The same was run again once memory was accounted, bad links were routed round, and stored blocks had a checksum for each piece.

| Load | 1a94ae0c | c380d5eb |
|---|---|---|
| Small calls | 637,000 (585,000 to 642,000) | 641,000 (577,000 to 667,000) |
| Puts of 1 MiB | 6,706 (6,579 to 6,977) | 6,535 (6,089 to 6,972) |
| Puts of 8 MiB | 780 (746 to 823) | 699 (679 to 735) |
| Gets of 8 MiB | 1,610 (1,603 to 1,854) | 1,550 (1,503 to 1,558) |
| Milliseconds for a whole `holdfast get`, with its dial and handshake, in a job of three | 7.3 (7.2 to 7.7) | 6.8 (6.8 to 7.4) |

Large puts now lose 10%, and large gets 4%. Both are outside the old range. The last row is the mean of 300 commands in each run, in which the handshake's change does not show.

Slices, guests' blocks, recipes, Zarr and repair were not timed, nor was any fix alone.
