# One rank that has restarted with less memory stops the repair of blocks for good

Rank: 2. Status: fixed. Tests: `cases.memory.small_restart_stops_repair_of_blocks`, `cases.memory.several_small_restarts_stop_repair`.

**Found by** a model testing the core.

**How it showed.** One of 16 ranks restarted with 3 MiB where the others had 256, and the job was `SAFE`. After the loss of a domain, 1 to 19 blocks stayed unsafe (7 of 7 runs, one of them watched for 80 s), in a store that was under a tenth full.
If that rank stayed down instead, all were safe within seconds (6 of 6). Under a load, with three such restarts among 12 ranks and no other fault, 905 of 959 blocks were unsafe after 130 s.
A restart is never to weaken the job, and repair passes a full rank over for whole copies.

**Cause.** Read, not proved. `choose_code` makes every rank that is up a keeper. `Scatter::on` ends a rewrite at the first `kFull`, even if the stripe is safe without that keeper. A rewrite passes only if the refusal comes late, so the count varies.

**Fix.** A rewrite that safety needs leaves full keepers out while the stripe is safe without them. If it is not, the block is coded again with one data row less, down to half as many. An optional rewrite leaves none out, as it would only be due again.

**Test.** The first case passes now. The second has three small ranks, and overwrites too.

**Cost.** A block that is coded wider takes up to twice the room until it can be rewritten. Where all keepers are full, a rewrite tries each of those codes before it fails.
