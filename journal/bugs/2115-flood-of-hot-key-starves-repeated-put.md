# Beside a flood of writes to two hot keys, a put that is repeated at once fails for over 30 s

Rank: 2. Status: fixed. Tests: `cases.overload.flood_of_hot_key_starves_repeated_put`, `peer.Unanswered.ARepeatedCallKeepsItsAgeBesideOtherThreadsCallsOnItsKey`, `peer.Unanswered.ARangesRoomGoesToItsOldestRepeatWhateverOtherRangesHaveTaken`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** 128 ranks with hops run on 32 nodes of 25 Mbit/s. All of them queue puts of 16 KiB on two keys, at eight times what the primaries' links carry. One of those nodes loses power. Each rank also has a thread that puts a hot key with a blocking call, and repeats it until it succeeds. The two keys take over 100 newer puts a second all the while.
Breaks docs/guarantees.md (every key is writable within 30 s) and docs/api.md (the oldest calls go first).
--control offers a fifth of what the links carry, and cuts no power. --no-deaths only floods. --apart leaves the flood to half of the ranks, and the repeated puts to the others.

**Cause.** `Refusals` kept a refused call's age by key, for the next call on that key. So the rank's queued puts overwrote and inherited it, and every try had the same odds, about one in six. The waits were indeed geometric. With `--apart` the longest was 5 s.

**Fix.** A call carries a hash of its thread, and an age is kept for each key and thread. Only a caller's sole call may take another thread's, as a pool may repeat a call on any of its threads.
A flood of other keys could also push the age out of the table, and no longer does.

**That was only half of it.** With that fix the case still failed, twice of two. A trace showed a repeat of 18 s that was never sent, while calls of no age went to its range.
Calls that go ahead take turns with the others. A hop made one hot range rest, so it had room only every second or two. By then a call for the other hot key had nearly always just had the turn of those that go ahead.

**The second fix.** A call gives its turn to an older one of its range and kind that has waited for 1.6 s. In 25 s of the case the longest stall fell from 15 s and more to 6 s. In the whole 150 s it was 7.3 s.
Serving all such calls by age alone was not tried: a hot key's flood has ages too, and would shut out the rank's batches on other keys.
A first form of this rule hung the rank, as it also swapped a call that was only due to be turned away.

**Cost.** Each call reads its thread's ID, and a guest's call has up to five more bytes. Noting a refusal is an insertion in a tree of at most 4,096 entries.
