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

A third run had the follow-up fixes too. Its last four rows are microseconds for one call at a time from Python, over 2 s, in a job of 16 nodes.

| Load | 1a94ae0c | a7ac0433 |
|---|---|---|
| Small calls | 556,000 (503,000 to 607,000) | 573,000 (509,000 to 582,000) |
| Puts of 8 MiB | 839 (713 to 841) | 744 (635 to 745) |
| Gets of 8 MiB | 1,785 (1,624 to 1,883) | 1,547 (1,528 to 1,557) |
| 4 KiB of a value of 8 MiB | 386 (378 to 396) | 463 (437 to 464) |
| One column of an array of 2,048 by 2,048 | 1,989 (1,952 to 2,165) | 2,366 (2,290 to 2,625) |
| A guest's put of 128 bytes | 405 (401 to 448) | 430 (419 to 444) |
| A guest's put of 8 MiB | 11,200 (10,700 to 11,800) | 11,700 (10,400 to 11,800) |

Here large gets lose 13%: their own rate is as before, and the release's was higher. Slices take a fifth longer, presumably for their checksums.

A fourth run also had the check of a primary's own reads, and the races of detours.

| Load | 1a94ae0c | 33678adb |
|---|---|---|
| Small calls | 507,000 (483,000 to 532,000) | 497,000 (477,000 to 532,000) |
| Puts of 8 MiB | 758 (697 to 783) | 748 (725 to 766) |
| Gets of 8 MiB | 1,669 (1,601 to 1,801) | 1,434 (1,251 to 1,524) |

Large gets lose 14%, much as before. The others are within the release's range.

A fifth run had the last fixes on the path of a plain call.

| Load | 1a94ae0c | c5f7d667 |
|---|---|---|
| Small calls | 578,000 (571,000 to 602,000) | 522,000 (505,000 to 611,000) |
| Puts of 8 MiB | 795 (748 to 816) | 789 (737 to 795) |
| Gets of 8 MiB | 1,712 (1,544 to 1,789) | 1,586 (1,513 to 1,587) |

At the median small calls lose 10%, large puts 1% and large gets 7%. All ranges overlap.

Recipes, Zarr and repair were not timed, nor was any fix alone.
