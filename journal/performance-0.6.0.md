# Release 0.6.0, measured

"Old" is release 0.5.0 (b9d89b05). It ran in turn with the new code, three times each, on a quiet virtual machine of 32 AMD EPYC cores and 128 GiB.
Its host had other tenants, so compare only within a table. Cells list the runs in order. No run gave a wrong answer or lost a write.

## Against Valkey Cluster (e3115110)

Thousands of calls a second from 64 clients, in runs of 2 s.

| Load | Valkey, median of six | Old | New |
|---|---|---|---|
| Small, 32 in flight, 8 nodes of 8, 3 copies | 913 | 742, 687, 739 | 854, 948, 909 |
| One at a time | 201 | 195, 117, 221 | 222, 224, 212 |
| Small, 32 in flight, each rank a node, 3 copies | 913 | 746, 722, 727 | 564, 647, 664 |
| One at a time | 201 | 202, 166, 199 | 164, 177, 157 |
| Gets of 64 KiB | 317 | 329, 296, 341 | 213, 230, 232 |
| Gets of 1 MiB, defaults | 19.5 | 26.3, 24.6, 29.0 | 23.5, 24.6, 27.0 |
| Puts of 1 MiB, defaults | 3.35 | 5.40, 5.00, 5.55 | 7.21, 6.84, 8.01 |
| Puts of 8 MiB, defaults | 0.238 | 0.686, 0.625, 0.668 | 1.06, 0.974, 1.17 |

## Faults (d2901811)

    bench/faults.py --out results --route default --runs 3 --seconds SECONDS SCENARIO

| Scenario, seconds | Code | Stall, ms | Of small calls | Before the fault | Slowest call, ms | Repair |
|---|---|---|---|---|---|---|
| `kill`, 12 | Old | 118, 131, 88 | 85, 131, 88 | 88, 152, 89 | 571, 404, 398 | 1.00 to 1.02 |
| | New | 127, 84, 722 | 122, 55, 361 | 147, 61, 442 | 649, 600, 1,331 | 0.05 |
| `silent-chassis`, 12 | Old | 307, 291, 284 | 301, 291, 284 | 118, 101, 101 | 508, 346, 367 | |
| | New | 574, 278, 431 | 286, 277, 431 | 144, 75, 254 | 990, 1,033, 1,369 | |
| `chassis-node`, 45 | Old | 679, 318, 888 | 679, 318, 722 | 148, 70, 76 | 679, 318, 888 | 0.99 to 1.00 |
| | New | 651, 836, 680 | 380, 324, 419 | 73, 84, 216 | 614, 772, 585 | 4.46 to 4.55 |
| `pause`, 30 | Old | 250, 247, 402 | 250, 232, 275 | 146, 58, 155 | 586, 671, 594 | 1.07 to 1.15 |
| | New | 378, 234, 232 | 296, 229, 232 | 114, 74, 126 | 762, 624, 583 | 0.06 to 0.08 |
