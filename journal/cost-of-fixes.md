# What the fixes since e3f1ec6 cost a plain call

e3f1ec6 and a450ac7 ran in turn, four times each, on a virtual machine with 32 AMD EPYC cores. Each command follows `holdfast bench --seconds 3`.
The figures are thousands of calls a second, in the order of the runs. No run had an error or a wrong answer.

| Load | e3f1ec6 | a450ac7 |
|---|---|---|
| `--ranks 32 --keys 100000` | 905, 801, 521, 693 | 884, 770, 526, 894 |
| The same with `--in-flight 1` | 162, 178, 102, 91 | 179, 53, 85, 180 |
| `--ranks 16 --value-size 1MiB --keys 256 --in-flight 2 --skew 0 --gets 0` | 3.51, 3.80, 3.36, 3.52 | 3.57, 3.50, 3.26, 3.47 |
| The same with `--gets 1` | 19.6, 17.9, 17.9, 18.5 | 18.5, 18.0, 17.9, 19.6 |

Other tenants disturbed two runs of each commit: the machine's cores waited 12 to 22 s for the host's, against 1 to 3 s in the others. Small calls follow that far more than the commit.
So no cost shows, but one of a few percent could hide. The fixes were not measured one by one, and nor were waits, queues or the ensemble calls.
