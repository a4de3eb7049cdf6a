# Erasure-coded blocks: heads, scatters and gathers

[codec.md](codec.md) has the arithmetic, and [crews.md](crews.md) says where fragments live and how a code is chosen. This entry has the protocol.

## The problem

The brief's 4 TB took 20 TB of memory, and each block crossed the network five times. On real processes, 16 nodes in four domains grew by 4.07 times their blocks.

## The options

| Design | Crossings: put, get | Verdict |
|---|---|---|
| Whole copies | 4 or 5, 1 | Stays for small values, for shapes with no code, and as the last fallback |
| A: the primary codes and gathers | 2.5, 1.9 | Needs no new link. Built |
| B: the caller codes and gathers | 1.5, 1 | Needs up to 25 links for a block. Built, as the same code run at the caller |
| A wider list of holders, each with a fragment in its log | As A | Every small call would wait for 25 ranks, each failure would stall five times the ranges, and a new primary would lack its tail's values |
| Store whole copies, and code them later | 6.5, 1.9 | A checkpoint's burst would still need five copies |

A skeleton with no pulls, windows or dials decided that both A and B were needed. Its cells are whole copies / A / B on 25 nodes, for 5 copies against 16+9, and are medians of three.

| Call | Loopback, GB/s | Its processor time, s/GB | 400 Mbit/s, GB/s |
|---|---|---|---|
| Put 64 KiB | 0.65 / 0.41 / 0.38 | 5.6 / 10.0 / 10.2 | 0.23 / 0.24 / 0.28 |
| Put 1 MiB | 0.93 / 1.23 / 1.40 | 4.2 / 3.2 / 2.9 | 0.24 / 0.42 / 0.55 |
| Put 8 MiB | 0.91 / 1.31 / 1.40 | 4.6 / 3.0 / 2.7 | 0.21 / 0.39 / 0.66 |
| Get 64 KiB | 2.44 / 0.74 / 0.63 | 1.6 / 5.0 / 6.4 | 0.66 / 0.34 / 0.38 |
| Get 1 MiB | 4.48 / 2.05 / 2.78 | 0.9 / 1.9 / 1.4 | 1.03 / 0.52 / 0.99 |
| Get 8 MiB | 4.12 / 2.44 / 4.13 | 0.9 / 1.6 / 0.9 | 0.90 / 0.44 / 1.03 |

So only values above 128 KiB are coded, which were blocks already.

## How it works

A block is a **stripe** of fragments on **keepers**. The range's log and table hold only its **head**: the stripe's name, the code, and each row's keeper and checksum.
A head is a `Value` with a mark, so entries, copies and cuts carry it with no change. `src/coding` moves and holds bytes, and `src/replication` decides.

| Step | The primary | The coder: the caller, or else the primary |
|---|---|---|
| Put | Names a stripe and chooses its keepers (`coded_writes`) | Codes the block, and collects the keepers' answers (`scatter`) |
| | Orders the head if it is safe in its own view | |
| Get | Finds the head after the usual round (`coded_reads`) | Pulls the data rows, or others in place of late ones (`gather`) |
| Rebuild | Gathers, scatters, and orders the new head if the version is unchanged (`rewrites`) | |
| Free | Drops the names that nothing needs (`stripes`) | |

A head is **safe** if enough confirmed keepers that are up and staying would remain after the loss of any two nodes or one domain.
A caller that cannot reach enough keepers leaves the work to the primary. A primary that cannot stores whole copies, and codes them later.

## Why nothing is lost

A model of one key, three holders and four keepers explored stale primaries and late, doubled and lost messages. Eight searches, of 104 million states in all, found no fault.
Removing any of its 20 rules gave a counterexample of 4 to 16 steps. No rule rests on a timer. Those for leaving are not listed here.

| Rule | Where |
|---|---|
| Every stripe has a new name. Fragments never change, and are read by name | `StripeName`, `Coding::answer` |
| A head is ordered only if it is safe, and leavers do not count | `Primary::cancel_if_unsafe` |
| A write is acknowledged only while its head is safe, or once that is replaced | `HeldAnswers` |
| A keeper frees only on a `Drop`, and only once it has the sender's view | `Keeper`, `Peer` |
| A name is dropped only if no table, write under way, cut or gather has it | `Stripes::drop_unneeded` |
| A name that the primary never knew is dropped only by a holder, after a round and its inherited tail | `Stripes::on` |
| A keeper lists no name to a primary older than its maker | `Keeper::list` |
| A rewrite applies only if the version is still the newest | It is a `put_if` |
| A learner's manifest names the stripe, as the version does not change | `ManifestRow` |
| A keeper's denial makes a block `Lost` only after a later round | `Stripes::is_lost` |

## Where it differs from the first design

| First design | Built | Why |
|---|---|---|
| Keepers answer the primary | They answer the coder, which reports once | The scatter is then the same at both places. A write cannot be ordered without that report, so a caller that never sent it can still say `Unavailable` by itself |
| Every try has a new name | A repeated put goes on with the stripe of its failed try, which was never ordered | Otherwise a late burst sends its fragments again |
| Fragments are offered as blocks are | A fragment's `BlockId` follows from its name | A read is one pull and one piece, keepers hold no state for readers, and kept pieces are found again |
| Fragments under 32 KiB ride in the message | Up to 128 KiB, under a window | It is the boundary between values and blocks already |
| A late row is joined by a parity row | It is replaced by one | Its pulls may be what fills the reader's window |
| The last keeper is always left out | It gets an eighth more time, and at least 5 ms. The coder goes on serving it, and its inventory confirms the row | Otherwise every head starts one keeper short, and one real failure would have all blocks rewritten |
| A reset frees a range's fragments | The sweep does | A reset may keep the keys that a filler has |
| A second get makes a block hot | A third does | Two gathers by callers cross the network twice, and with one at the primary three times |
| Rebuilds make calls rest | Their pulls take turns with those of calls, and keep to the repair rate unless a block has no spare fragment | No call is to wait for a rebuild |
