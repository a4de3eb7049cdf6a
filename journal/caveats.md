# The manual's caveats

Every warning and limit in the README, `docs/` and the public headers was read with one question: does
it excuse a wrong result or a loss at default settings? If so, the fault was fixed and given a test.

## Fixed

| The caveat | Why it was a fault | Now | Test |
|---|---|---|---|
| A guest's write cannot be settled if its gateway dies | A guest that won a `put_if` could never hear that it won, and an `add` could be neither repeated nor dropped | Settled through any rank; see below | `GuestOfRankZero`, `OneRank.AGuestsWrite…` |
| A NumPy array is stored "without its mask" | The reader took masked elements for data | Refused, with the way out | `users.calls` |
| `holdfast run` "carries on when ranks die" | Before the start it cannot, and the others waited 300 s | Their `open` fails within seconds, naming the rank | `users.failures` |
| "Starting a dead rank again rejoins it" | With a rendezvous, a rank on a new host asked for rank 0's first incarnation, and was refused for good once rank 0 had been restarted | It asks whoever listens there and has the secret | `users.failures`, which restarts every rank in turn |
| A ticket is good for 262,144 unknown writes | A guest kept 65,536 | The same for both | None; it is one constant |

### Settling a guest's write

The gateway used to make a guest's write as its own, so the name of the write died with it.

| Option | Verdict |
|---|---|
| The gateway tells the guest the number that it used | The word can be lost while the write goes through. And the gateway releases the result once it has heard it, which the guest may not have |
| The guest picks a random name | Each `holdfast put` would leave a record for good. Evicting them needs a horizon to tell "never happened" from "forgotten", and a guest has no clock or sequence that the range can trust |
| The gateway hands out names from a fixed set | Chosen |

Only the last was built. A name is a *desk*: a rank number beyond the job's, 1,000 to a gateway, used in
turn. To a range it is one more origin, so records, copies and the log did not change. A desk's next
user starts at higher numbers, which releases the results of the one before; that is the bound, and the
existing test for stale writes is the horizon. A restarted gateway takes another row of desks, or its first
guest would wipe the very results that are wanted.

A guest does not settle in the background. After an `unknown` it takes a new desk instead, so that its next
write cannot release the doubtful one. The price is one round trip before a guest's first write, and
about 1,000 records in each range for each gateway that a stream of short-lived tools writes through.

The simulator has no guests, so this path is tested only on real processes and at one primary. In one
further run, 8 guests made 1.4 million adds in 70 s on 7 ranks, while ranks were paused, or killed and restarted,
in turn. Of 395 unknown writes, 82 were settled as done and 313 as cancelled, and each counter's results
were exactly 1 to its final value.

### Ending a start

Killing the other ranks would be simpler. But `holdfast run` also starts programs that open no store, or
open one elsewhere, and from outside those look like a job that has not started. So the launcher writes
the failure where rank 0 would, and only a rank that waits in `open` is affected.

## Kept

| The caveat | Why it stays |
|---|---|
| `recover --accept-old-values` can bring back an old value | Without the option the command refuses, in exactly the case where the dead could have moved on, and a test holds it to that. The survivors cannot tell; the other choice is to lose the job |
| `recover --dead` trusts that the nodes are off; `--reset-lost` empties ranges | The user's own word. Ranks that answer are refused |
| `HOLDFAST_READS=leased` can read stale values | Off by default |
| Exactly-once records are outside the memory budget | They are bounded by the job's size ([scale](scale-0.4.0.md)), and the default budget leaves three quarters of the host free. Counting them could make an erase `Full`, as it needs a record too |
| A random 5% at one instant may lose data | No number of copies prevents it. The keys then stay `unavailable`, and the odds are under 1 in 1,000 |
| With no topology, a chassis is not covered | It cannot be guessed. `open` logs it, and `status` does not claim it |
| A small job needs `holdfast recover` | Half a job cannot tell a dead half from a cut cable. Nothing is lost meanwhile |
| Launchers kill the survivors | Their default, not ours. The options are run by tests |
| With a rendezvous, rank 0 needs its host's `holdfast.job` to rejoin | Without it, rank 0 knows no other address. Its `open` times out, and the job goes on without it |
| An old ticket gives `InvalidArgument` | Every queue has a bound, and the answer says that it cannot tell |
| A call on a starved processor can overrun 2 s | Late, not wrong, and still listed as a miss where it was seen |
| Batches, scans, snapshots and `erase_prefix` are not atomic; each call of a batch has its own result | The interface as specified. Each says what it does promise |
| A process that exits without `close`, or after an exception, counts as crashed | Its copies are elsewhere too. Closing instead could hang on ranks that wait for it |
| `close` leaves a rank behind after 30 s of silence | Every rank that is up has finished by then. The late one gets errors, not old values |
| Repair may overdraw the budget | Only for a range that is unavailable until it is copied |
| Fortran drops a key's trailing blanks, and stores a derived type as it lies in memory | The language pads its strings, and does not let a library see a type's components |
| Fortran has no queue or mixed batch | It has `get_many`, `put_many` and their non-blocking forms, which is what the interface asks for |
| JSON versions can pass 2^53 | They are exact in the text; only some readers round them |
| Links are not encrypted; whoever has the secret is trusted | A job's own network. Every connection proves the secret |
| The checker can miss a flaw behind a write that stayed unknown | A limit of the history. Runs settle every write whose process lives, and report the rest |

## Examples

Every fenced example is run by `tests/users`. The commands behind the figures take up to hours, so
`test_measuring.py` runs each with its own options on a job of 12 ranks or fewer. That shows that the
command works, not that its figures hold. Not run by a test: `./run.sh` itself, whose steps CI and the
demo's test run; `bench/languages/costs.py`; `sim/curves.py`; and the comparison with Valkey on a machine
that has neither it nor Redis.

In a Debian 12 fresh from `debootstrap`, as root, on 6 cores of a busy machine, `./run.sh` passed in
6.6 minutes (at 0abd318), and then `./run.sh test` passed its 407 tests in 12 (at 4f07ef0).
