# A put whose ticket was forgotten replaced the result that its repeat had stored

Rank: 1. Status: fixed. Tests: `Tickets/LateWrite.ChangesNoResultOfATask`, `Tickets/LateWrite.ChangesNoChunkOfAnArray`, `Tickets/LateWrite.ChangesNoPartOfACheckpoint`.

**Found by** a model reading [the growing ledger](../growing-ledger.md). It was not seen on real processes.

**How it showed.** A finish ended `Unknown` while it stored a result of over 64 bytes. Its repeat had another result, and was true. The first put then arrived, and the task had the first result, in a fixed ledger and in a growing one.
In the same way a large array had a chunk of an earlier, failed put, and a whole step had the part of one.

**Wrong guess.** That any such repeat is at risk, as [bug 4481](4481-late-put-changes-a-childs-payload.md) says too. `Client` settles every write that ended `Unknown` before its next call on that key, and that stops the put.
No test of the recipes showed this: their fake job never delivered a write late. It now can, and with its tickets kept, all three tests passed before the fix.

**Cause.** The repeat used its first try's key, and relied on that settle. But a process keeps only its last 262,144 tickets, and a settle that answered "no such ticket" was taken to have stopped the write.
By reading, a write also has no ticket if its call is interrupted while the process is too short of memory to end it within 2 s.

**Fix.** A result's key is named by the result's checksum too. The name was always stored in the page, so the format is the same.
`Client` counts the writes that it cannot settle. If that count has risen since an upload began, a repeated put does not commit it, and begins another. If it is not 0, a checkpoint's repeated put stores its part under a new key.

| Option | Verdict |
|---|---|
| A new key for each repeat | On a slow link a repeat must find the pieces that its first try has sent, and their holders depend on the key |
| Refuse calls on a key with such a write | The key would be unusable for the life of the process |
| Begin a new upload whenever an unanswered chunk has changed | It changes the usual path. While ranges are down, each try would leave its chunks to the sweep |

**Test.** With forgotten tickets, all three failed before the fix. The interrupted call has no test.

**Cost.** A checksum of each large result. A repeat with another result leaves the first in the store until the ledger is retired.

**The rest, fixed later.** An array of up to 8 MiB is one plain put under the user's key, and without its ticket could land after a later write. Three places forgot tickets by age. None now forgets one that is unsettled:

| Place | Rule | Test |
|---|---|---|
| A rank's `Tickets` | It settles each write by itself, and keeps an old ticket until that is done | `peer.OldTickets` |
| A guest's `GuestWrites` | New writes make it settle the tickets beyond the newest 262,144. At twice as many it refuses writes as `Unavailable` | `guest.GuestWrites` |
| The recipes' `UnsettledWrites` | When it is full, each new write first settles an old one, or ends `Unavailable` | `recipes.LargeArray.AWriteIsStoppedHoweverManyHaveEndedUnknownSince` |

These tests were written with the fix. No test takes a real guest to so many unknown writes.

**Left.** By reading, a call that is interrupted while its process is too short of memory to end it within 2 s has no ticket at all.
