# A late put of a failed finish changed the payload of its repeat's child

Rank: 1. Status: fixed. Tests: `GrowingLedger.ALateWriteOfAFailedFinishChangesNoChildOfItsRepeat`.

**Found by** a model reading how a repeat finds its indices. It was not seen on real processes.

**How it showed.** A finish ended `Unknown` while it stored a large payload. Its repeat had as many children, but others. The first put then arrived, and the child had a payload that the true finish had not given it.

**Cause.** A repeat was known by its claim and its number of children, and so wrote to the same keys. Only the page's write is settled, not those puts.

**Fix.** A repeat is known by all its payloads. With others it gets new indices.
