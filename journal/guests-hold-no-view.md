# Guests hold no view

**The problem.** A guest fetched a whole image of the view in `attach` (twice under a launcher), in `down_ranks`, and each second in which it used a ledger or checkpoints.
It then derived the whole layout, only to make a `Crew` of it. At 20,000 ranks, fifteen such guests would take about a tenth of their gateway's thread, by the table below.

**The rule.** `Op::kCrew` carries digests of what the guest has. The answer is empty, or has `Crew`'s lists of exceptions and the codes in use.
The table of nodes and domains goes only if it has changed. A gateway reads each view once for all its guests.

## What it gains

One process with view 0 of 2,500 nodes of 8, and coded blocks. No network. Times are the range of three runs on a busy machine.

| | Bytes | The gateway's time | The guest's |
|---|---|---|---|
| Before: each question | 1,708,644 | 4.3 to 9.1 ms | 15 to 18 ms |
| Now: the first | 12,858 | 0.9 ms, once for each view | 0.03 ms |
| After a change that moves no rank, with none down | 49 | The same | Not timed |
| If nothing has changed | 0 | 0.02 µs | Not timed |

An answer grows with the ranks that are down or restarted, by a few bytes for each list that they are in.

## Options

| Option | Verdict |
|---|---|
| Ask with the epoch, and send the image only if that is old | A lost cabinet makes about nine views, and each would cost every guest an image while its gateway is busiest |
| Send the council's changes, and let the guest advance a view | The guest would still hold 8.8 MB, and derive it |
| Push each crew to the guests | It would save the question, but wake guests that use no recipe |
| Name what the guest has by its epoch | A guest moves between gateways, and the two sides of a `recover` may give one number to two views. A digest needs no such argument |
| Find the codes in every `Crew` | Ranks make one for each view, under their lock, and few ask for a price. They keep the layout, which they have anyway, and find the codes when asked |

`Session::fetch_view` was meant to go. It stays for `holdfast_status_json`, which reports on every rank.

## A second reading

A model testing guests kept eight attached while ranks were killed, restarted and paused. `down_ranks` followed each change.
Three more cut their own connections 1,111 times, during batches of `add` and just after others, and settled 104,109 writes, at least 0.15 s later. Every answer and every final count was right.

**Mixed releases.** The new question shifts the numbers of later ones. A guest of 3d83c52e was told that no rank had answered, and so was a new guest of an old job.
The job's record and its meeting now carry `kWireVersion`, and both sides name the cause. Only an old rank under a new rank 0 still says that rank 0 never arrived.
Raising the handshake's number was rejected: a job that refuses the handshake passes for dead, and its directory and series would be taken.
