# What the fixes after 1a94ae0c cost a call

`holdfast bench --ranks 16 --seconds 3` ran on an idle virtual machine of 32 EPYC cores, three times for each commit, in turns. The figures are calls a second: the median, and the range. No call failed or was wrong.

| Load | 1a94ae0c | a1b02f04 |
|---|---|---|
| `--value-size 128` | 621,000 (613,000 to 674,000) | 647,000 (549,000 to 659,000) |
| `--value-size 1MiB --gets 0 --in-flight 2` | 6,972 (6,618 to 7,350) | 6,914 (6,093 to 7,086) |
| `--value-size 8MiB --gets 0 --in-flight 1` | 879 (860 to 1,048) | 865 (788 to 895) |
| `--value-size 8MiB --gets 1 --in-flight 1 --skew 0` | 1,957 (1,885 to 2,041) | 1,880 (1,793 to 1,882) |

Only large gets fall outside the old range, by 4% at the median. Puts were expected to lose more, as the [parity kernels](symbols.md) are slower by themselves.
Guests, dials, recipes, Zarr and repair were not timed, nor was any fix alone.
