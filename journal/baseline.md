# The baseline

Commit `3fb7fcf` is the baseline that later versions are measured against. It is the first in which
the whole product ran: the library over TCP, the simulator and checker, `run`, `status`, `locate`,
`./run.sh`, and a demo that passes. The README and most journal pages came after it.

It was checked on 256 processes as 32 nodes in 8 chassis, under skewed load, on a 32-core machine
that other work kept at a load of 50 to 90:

```sh
holdfast chaos --nodes 32 --ranks-per-node 8 --nodes-per-domain 4 --ledger 200 \
  --probe-rate 10 --rate 20 --seconds 45 --fault FAULT     # 12 seconds for the kills
```

| Fault | Stall | Slowest call while calm | Full copies after | Lost, stale or over 2 s |
|---|---|---|---|---|
| `power:domain=1@3`, a silent chassis | 454 ms | 147 ms | 34 s | 0 |
| `kill:council=2@3`, two council nodes | 1.08 s | 471 ms | 3 s | 0 |
| `kill:node=0,9@3`, rank 0's node and another | 240 ms | 240 ms | 4 s | 0 |

One run each. The calm column shows how much of each stall is the busy machine.

## The release against it

The baseline, with the release's value check, ran between the rounds of the comparison with Valkey. All
have 3 copies. The two small cases gained; for blocks, the runs overlap.

| Case | Baseline: median (worst to best) | The release's median over that |
|---|---|---|
| `small-32`, 32 clients | 408,000 calls/s (374,000 to 478,000) | 1.33x |
| `small-1`, 32 clients | 46,000 calls/s (43,000 to 59,000) | 1.78x |
| `put-1m`, 64 clients | 4.6 GB/s (4.2 to 4.7) | 1.07x |
| `get-1m`, 64 clients | 13.6 GB/s (13.2 to 13.9) | 1.07x |
