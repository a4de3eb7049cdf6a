# The history checker

## The problem

Every test of the five promises ends in this checker: the simulator's seeds, the demo and the chaos
runs. It must be quick enough to run after each 10 ms seed, take the 4.6 million calls of a
512-rank run, and never raise a false alarm, since nobody can read such a history to overrule it.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Search over orders (Wing and Gong, as Knossos and Porcupine do) | Exponential in the calls that overlap. In a 400 ms failover all of a hot key's calls overlap, and a killed rank's writes overlap everything after them | Kept as the twin in `tests/harness/naive_twin_test.cpp`, and with pruning for [keys that have unresolved writes](#the-search-behind-the-relaxation) |
| Check only that each get's version is at least the last acknowledged one | One pass | Not built: it misses "new, then old" during one put, and says nothing of "not found" |
| Use the versions as the order, and bound when each state began | One sort for each key | Chosen |

The store reports a version for every write, so the order of a key's states is given. Each state
began no later than the first answer that proves it or a later state, and no sooner than its write
began. A history is linearizable if those bounds leave room and every answer overlaps its state.
The checker does not take the versions on trust: if they contradict real time, that is a violation.

"Not found" and a wait's timeout name no version, so they could belong to any period of absence.
That looks like a search, but is none. Give each the earliest period that can still be running when
it begins: a call placed in a later period began after every bound that an earlier one relies on, so
the choices cannot conflict. A scan's missing key is checked as one more "not found".

## Writes whose result stays unknown

Most `unknown` writes are settled, and the settle's answer is folded into the write. The rest belong
to ranks that died: 47 in a run that lost a chassis of 64 ranks. A put that somebody read is found by
its value. Which unseen write explains which gap is a matching problem, and a greedy choice could
raise a false alarm. So the checker relaxes instead:

- an unresolved erase may explain any number of "not found" answers after it began, but only one
  `put_if(0)` that wins over an existing key;
- unresolved adds may explain differences in a counter up to the sum of their amounts;
- a version whose value nobody read needs only some unresolved write of its own.

Against the twin:

| Histories, each with one or two calls spoiled at random | Result |
|---|---|
| 100,000 with every result known | The same verdict on all |
| 50,000 with a third of the writes unresolved | No false alarm; 495 of 9,949 wrong ones missed, until the search below was added. Now the same verdict on all |

The first version missed 587. It let an `erase_if` of a version that nobody had seen remove any
value, although only an unresolved put can have made such a version. The first disagreement, though,
was a bug in the twin, which refused to place an add that had been rejected as invalid.

## The search behind the relaxation

A checker that misses one wrong history in 20 is weakest just where ranks die. So a key that has an unresolved write, and has passed the bounds, is now also
searched (`order_search.cpp`). The search was first rejected as exponential. Three things make it nearly linear:

- A call that changes nothing is placed as soon as it fits, with no branch.
- No order may pass a version that some answer has yet to name, so known writes have one place each.
- An unresolved write's version is kept as an interval, which later answers narrow. The twin tries each version in turn.

It gives up after 20,000 steps and 16 for each call. The verdict counts such keys, and the bounds still hold for them. In seeds 1 to 2,500 of the simulator
it ran on 25,047 keys, gave up on 32, and found no wrong answer that the bounds had missed. Scans are still checked against the bounds alone.

| Option | Fault |
|---|---|
| Tighten the relaxation case by case | Each case is a new chance of a false alarm, and the matching problem remains |
| Only search | It names no promise and no pair of calls, and gives no verdict where it gives up |
| Search with no limit | Dozens of unresolved adds on one counter are a subset sum |

## Stalls

A failed call followed by a success 50 s later does not show a 50 s stall if nobody asked in between,
which is the usual case under a skewed load. So an outage ends when nobody has tried for 1 s, and the
chaos workers repeat a failed probe until it is answered.

## Recording

A call is written with one `write` before it is made and one after it returns, so SIGKILL loses
nothing, and the unanswered writes of a dead rank are in the history. Buffering would lose exactly
those, and each would then look like a value from nowhere. The two writes were under 3% of a
128-rank run's profile, so a mapped file was not worth its code.

When one of four machines' files was left out by accident, the checker reported 435 wrong answers and
84 double wins in a sound run. The report now says when files are missing.
