# A guest's scan floods its own link, crawls, and makes its small calls fail

Rank: 2. Status: fixed. Tests: `cases.guests.guests_scan_floods_its_link`.

**Found by** a model testing the core's calls through guests.

**How it showed.** A guest on a link of 40 to 64 Mbit/s scanned a healthy job of 32 ranks, whose keys take about 10 s on that link. It went on after each `Unavailable`.
After 25 s it had listed 19 to 86% of them, with gaps of up to 10 s, and 60 to 87% of its small gets had ended `Unavailable` (4 of 4 runs).
A rank on such a link listed all keys at the link's speed, and none of its gets failed (3 of 3). The manual says that any load may be offered, and that small calls pass large ones.

**Cause.** `Scanner` asks for 32 pages of up to 1 MiB at once. `Guest::dispatch` expects an answer's bytes only for a get, so no window counts the pages, and `Gateway::submit` sends them whole, with no `pass_value`.
Once they take over 1.9 s on the link, the guest gives them up and asks again, while the old ones still arrive and are thrown away. Every other answer waits behind them. `erase_prefix` uses the same scanner.

**Fix.** A guest counts a scan's page at the size of the last ones, under the window for large answers, and pulls it as it does a get's value. The gateway withholds a page that is over twice what was counted, and the guest asks again in its turn.

**Test.** The case was expected to fail until the fix, and passes with it, also with `--control`.

**Cost.** The first pages of a large scan, up to 32, are read twice from their ranges.
