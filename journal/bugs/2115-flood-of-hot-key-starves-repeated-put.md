# Beside a flood of writes to two hot keys, a put that is repeated at once fails for over 30 s

Rank: 2. Status: fixed. Tests: `cases.overload.flood_of_hot_key_starves_repeated_put`, `peer.Unanswered.ARepeatedCallKeepsItsAgeBesideOtherThreadsCallsOnItsKey`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** 128 ranks with hops run on 32 nodes of 25 Mbit/s. All of them queue puts of 16 KiB on two keys, at eight times what the primaries' links carry. One of those nodes loses power. Each rank also has a thread that puts a hot key with a blocking call, and repeats it until it succeeds. The two keys take over 100 newer puts a second all the while.
Breaks docs/guarantees.md (every key is writable within 30 s) and docs/api.md (the oldest calls go first).
--control offers a fifth of what the links carry, and cuts no power. --no-deaths only floods. --apart leaves the flood to half of the ranks, and the repeated puts to the others.

**Cause.** `Refusals` kept a refused call's age by key, for the next call on that key. So the rank's queued puts overwrote and inherited it, and every try had the same odds, about one in six. The waits were indeed geometric. With `--apart` the longest was 5 s.

**Fix.** A call carries a hash of its thread, and an age is kept for each key and thread. Only a caller's sole call may take another thread's, as a pool may repeat a call on any of its threads.
A flood of other keys could also push the age out of the table, and no longer does.

**Cost.** Each call reads its thread's ID, and a guest's call has up to five more bytes. Noting a refusal is an insertion in a tree of at most 4,096 entries.
