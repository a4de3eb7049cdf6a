# How a step of 16,000 parts becomes whole

Every put rewrote the model's one record, which listed each part and its writer. So the puts of a step took turns, each turn moved a record that grew with the parts,
and parts were limited to 4,096 ([bug 450](bugs/450-many-writers-overload-the-record.md)). The brief's job has 16,000 ranks.

## The design

The record now changes a few times a step. The first writer lists a save. Each writer stores its part, and adds its bit to a counter that 24 parts share. Whoever fills a counter
adds to a total. Whoever fills the total reads all counters, and makes the step whole by a conditional put. That put is the only fence that [lives](checkpoint-lives.md) need.

- A handle claims a part once in each life, by a conditional put on a key of that part. It is then the only writer of that bit, so after an `Unknown` it reads the counter and knows whether to add again.
- The total may count a counter twice. That only costs a read of all counters, so no add above the first level has to happen exactly once.
- Each add also carries the part's size, which gives the step's size for [the rule on room](checkpoint-room.md).
- Erasing a step, or checking it after a reset, touches every part. Before, each writer that noticed such work did it. Now one takes it on by a flag in the record, and one more joins after each 2 s without a change.

| Option | Verdict |
|---|---|
| Plain counts for 128 parts each, prototyped in Python | 3.8 to 4.4 s for 16,000 parts on two cores, with no faults. A repeated add would make a step whole with a part missing |
| A tree of bit masks under conditional puts, as the ledger has | Not built. Safe to repeat, but 32 writers take turns on each leaf |
| A part's second put always belongs to the step's second save | Not built. Simpler, but an acknowledged put could stay unseen for good ([bug 190](bugs/190-second-put-of-a-part-is-lost.md)) |
| **Bits by adds, and second puts through the record** | Kept. A part that is put again before its step is whole still takes turns |

## Measured

Four ranks of 32 Python threads on three cores of a busy machine, with a handle for each part. Seconds for a model's first step, in three alternating runs:

| | 4,096 parts | 16,000 parts |
|---|---|---|
| b9d89b05 | 5.21, 5.83, 6.27 | Refused |
| Now | 0.55, 0.70, 0.60 | 2.50, 3.70, 2.41 |
| The prototype, with no claims and no check after the put | | 1.15, 1.81, 1.55 |

`bench/checkpoint_scale.py`, in the same runs: later steps took 1.85 to 2.68 s, the first step after a restart 2.72, 3.37 and 4.09 s, and 16,000 calls of `resume` 0.52 to 0.96 s.
A put is five plain calls, and a part's first in a life seven or eight.

## What went wrong

- The first step after a restart took 5.62 s at first. A claim guessed that its key was absent, and each writer erased whatever the last life might have left, counters included. Reading first, in both places, gave 3.07 s.
  The two changes were timed only together.
- A put that stored its part late, failed, and was refused when repeated left the part behind. `recipes.CheckpointLives` found that. A repeat now erases the part before it checks the life.

## Room for later

Each save states its own number of parts, so a later life can have another. A part's key can take a suffix for named arrays, as a part counts only once its bit is added. The record begins with its format.
