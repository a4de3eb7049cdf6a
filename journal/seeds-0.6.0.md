# The seed search for 0.6.0

All figures are simulated.

## One search for three designs

[Fills](serve-first.md), [coded blocks](coding.md) and [walks](walk.md) each needed 200,000 fresh seeds. Only one ordinary seed in seven codes its blocks, and about as few have walks.
So seeds from 2×10^15 combine all three with stopped clocks. Each codes its blocks and is checked for lost and leaked fragments.

To see that these seeds can find each kind of fault, we removed one rule at a time and ran them until five had failed. With all rules, the same seeds pass.

| Rule removed | Seeds for five failures | The check that objected |
|---|---|---|
| A walk confirms its answer with every member | 339 | A stale answer |
| A filler answers only for keys that it has | 91 | A stale answer |
| A filler drops no fragment whose name it does not know | 964 | A current fragment was dropped |
| Fragments that no head names are dropped | 5 | A leak |

Combined seeds have only 6 to 8 nodes, three copies and no leases. So we ran some ordinary and coded seeds too.

## Counts

| Kind | Seeds | Code | Run | Failed |
|---|---|---|---|---|
| Combined | 2×10^15 plus 10000001 to 10010000 | 6ea51082 | 10,000 | 0 |
| Combined | 2×10^15 plus 10010001 to 10075000 | 6d7abcd5 | 65,000 | 4 |
| Combined | 2×10^15 plus 10075001 to 10146000 | 6d7abcd5, with the simulator mended | 71,000 | 0 |
| Combined | 2×10^15 plus 10146001 to 10166000 | e5474c00, with the simulator mended | 20,000 | 0 |
| Combined | 2×10^15 plus 10166001 to 10198500 | e68e0657 | 32,500 | 0 |
| Combined | 2×10^15 plus 10198501 to 10260000 | c2217eb2 | 61,500 | 1 |
| Coded | 10^15 plus 80000001 to 80003000 | 6d7abcd5, with the simulator mended | 3,000 | 0 |
| Ordinary | 980000001 to 980010500 | 6d7abcd5 | 10,500 | 0 |
| Ordinary | 980010501 to 980015000 | 6d7abcd5, with the simulator mended | 4,500 | 0 |
| `--overload-alone` | 970000001 to 970004000 | 6ea51082 | 4,000 | 9 |
| `--overload-alone` | 970004001 to 970028000 | 6d7abcd5 | 24,000 | 49 |
| `--overload-alone` | 970028001 to 970059000 | 6d7abcd5, with the simulator mended | 31,000 | 63 |
| `--overload-alone` | 970059001 to 970067500 | e5474c00, with the simulator mended | 8,500 | 17 |
| `--overload-alone` | 970067501 to 970073500 | e68e0657 | 6,000 | 18 |
| `--overload-alone` | 970073501 to 970102000 | c2217eb2 | 28,500 | 89 |
| The same, coded | 10^15 plus 90000001 to 90001500 | e5474c00, with the simulator mended | 1,500 | 4 |
| The same, coded | 10^15 plus 90001501 to 90004500 | e68e0657 | 3,000 | 6 |
| The same, coded | 10^15 plus 90004501 to 90006000 | c2217eb2 | 1,500 | 5 |

Of 260,000 combined seeds, 259,019 stopped a clock, 208,315 had a get that a walk answered, and 204,952 struck a member of a range during its fill.

**Overload alone is not clean.** Of 102,000 seeds, 194 left over 1% of a flood's writes `Unknown`, 48 suspended a healthy rank, 3 were not calm within 2 s,
and 0 kept a mended node out: [bug 116](bugs/116-overload-suspends-or-leaves-unknown.md). Overload was the only fault in 93,760, as seeds that are short of memory keep their other faults.
Three in ten of those draw weak machines, whose links have half the others' speed. None codes its blocks.
Of the 6,000 that do, 8 failed by unknown writes and 7 by a suspension.

A core runs 7 to 11 seeds a second of either kind.

## Finds

| Seed, 2×10^15 plus | What failed | Cause |
|---|---|---|
| 10033224, 10070782 | A healthy rank stayed suspended | The simulator's network: [bug 1746](bugs/1746-simulated-rank-keeps-its-old-link.md) |
| 10032186 | The council died in the last strike | The check: [bug 1747](bugs/1747-two-false-alarms-of-the-search.md) |
| 10068433 | A get ended `Lost` | The check, as the block was lost: bug 1747 |
| 10213922 | A range did not serve after 30 s | Drains and a crash left only two nodes that could take copies: [bug 1853](bugs/1853-silence-during-forced-drain.md), which is open. It fails at 6ea51082 too |

No seed lost a write within the promises, gave a wrong answer or leaked a fragment.

The last changes did not make overload clearly worse. 24 of the first 7,000 overload seeds at c2217eb2 failed by unknown writes, twice the earlier rate, and we suspected its changes. But e68e0657 failed 23 of the same 7,000.
In all, c2217eb2 failed 3.1 seeds in 1,000 and earlier code 2.1, on different seeds. On the same 28,500, it failed 89 and 6d7abcd5 failed 81.

Earlier searches found bugs [1740](bugs/1740-no-witness-among-the-ranks-that-are-up.md) to [1745](bugs/1745-thin-list-waits-for-a-silent-rank.md). Their logs were not kept, so their seeds are not counted.
