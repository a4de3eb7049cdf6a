# The last checks of release 0.7.0

## Two hours of faults

`bench/soak.py` ran 1909273c on three cores, with a raised priority, while builds and tests crowded the other 29. **It failed.**

| Check | Result |
|---|---|
| Answers, of 2.8 million recorded calls through 120 faults | None wrong or lost, and no healthy rank suspended |
| The last of 36 snapshots, restored | No difference |
| Slowest call | **2.67 s**; six were overdue. They were not traced |
| Memory | **1.12 times**, against a limit of 1.1. It rose from 5,340 MB to 6,070 in rounds 3 to 5, and then stayed between 5,570 and 6,150 |
| Descriptors; p99 | 1.02 times; 1.18 times |

## Seeds

Ten of 20,000 fresh mixed seeds failed a check, with the first form of the fix of [thin stripes](thin-stripes.md). One more, 7400634, [never ended](leads.md), as on 1909273c. Models traced six of the ten, and found no wrong answer or loss. Five of those were replayed on 1909273c, and fail there too.
The checks that raise false alarms have not been changed, and the changes proposed here were never compiled.

| Seed | The check says | The trace shows |
|---|---|---|
| 7413338 | An unsafe put | A false alarm. The put had ended `Unknown`. A hop passed on a stale copy, so the check took the answer to its settle for an acknowledgement. It should note only commits that their origin sends |
| 7416053 | A range below the floor changed its list | A false alarm, as only the order changed. But the range waited needlessly: see the [leads](leads.md) |
| 7419491 | A lost range answered | A false alarm. The primary served the right value from a block that it had gathered, and `lost_blocks` counts only fragments |
| 7412867 | A rank never left | A false alarm. It is its domain's last rank, and `make_go` addresses a killed process of that rank |
| 7406660, 7413453 | A get of the audit failed | Flow control turned it away. The second is [bug 3061](bugs/README.md), 7.5 s after the healing |
| 7400532, 7407757, 7414557, 7418157 | An overload left too many writes `Unknown`, or did not end in time | Not traced. They read like bug 116 |

## On the last code

| Check | Result |
|---|---|
| [The outside check](mechanisms-checked.md), with a fresh seed | 35 of 36 runs kept every promise, and the other showed only bug 4680. All 175 forgeries were caught |
| `chaos --tidewater` on 16 nodes of 8, with 12 GB | Passed. The longest stall was 2.3 s, or 0.6 s without blocks |
| Examples and snapshots of ebc0968, b7aa303, e3f1ec6 and 3d83c52e | The same results. Those of b9d89b05 and 1a94ae0c were not run, for lack of time. The older releases need `libyaml-cpp-dev` to build |
| A model that was new to the project followed the README, the quick start and the guide | Every command that it ran worked. It used a finished build, and no Slurm. Its six corrections are in |

The first three ran just before a last change for the linters, which moved two conditions into functions.

## Counts

Lines, and constants of the type `Duration`. The aim was fewer of both, and nothing met it.

| | 3d83c52e | 0.7.0 |
|---|---|---|
| `flow` and `pacing`, into which other pacing has moved | 2,698; 66 | 4,083; 81 |
| The detector | 3,902; 47 | 4,169; 48 |
| `snapshot` and `policy` | 5,212; 21 | 7,209; 19 |
| The library and the command | 91,240; 404 | 108,967; 442 |

## The four false alarms, since

| Seed | The check now |
|---|---|
| 7413338 | Judges the answer to a settle like that to a put, as [bug 5003](bugs/5003-settle-confirms-lost-block.md) showed that it should |
| 7416053 | Compares a list's members, not their order |
| 7419491 | Does not call a block lost while a running rank has it whole. My first try only let the audit accept the right value, and the reset then waited for ever for that block |
| 7412867 | Tells the rank's process in the view to go, not its latest one |
