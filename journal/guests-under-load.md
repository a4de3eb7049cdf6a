# Guests under load, through every end of a gateway

```sh
tests/promises/run.py guests_outlive_gateways --seed 2 --repeat 4 --jobs 2
```

Each run plays two jobs of 6 ranks and 6 guests, one without `retry_for` and one with 30 s. All twelve processes make calls of every kind. Each rank in turn
leaves, is drained and is killed, and is restarted each time. After each of those three rounds come three cuts that reject with a TCP reset: the guests from all
ranks, the guests from four, and two ranks from the rest. After every fault a guest must write and read in every range. All the
[checks](../tests/promises/README.md) apply, so a guest's `Closed`, an early end under `retry_for` or a write that is never settled is a breach.

At 5ce433d, on four cores of an AMD EPYC that other tests shared:

| Seed | Calls, of ranks and guests | `Unavailable` or `Unknown` | Longest until a guest had used every range | Breaches |
|---|---|---|---|---|
| 2 to 5, together | 302,665 | 526 | 0.42 s | None |

That is 48 leaves, 48 drains, 48 kills, 144 restarts and 72 cuts. 203 writes ended `Unknown`, and `settle` decided 203: 195 as cancelled, 7 as done and 1 as a
conflict. No call ended `Closed`. On e3f1ec6, with seed 1, the scenario stops at a fault after which its guest never recovers.

A run takes about 85 s, so it is not in CI. The cases of bugs 9 to 11, 15, 122 and 138 are.
