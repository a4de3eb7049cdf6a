# Beside a flood of writes to two hot keys, a put that is repeated at once fails for over 30 s

Rank: 2. Status: open. Tests: `cases.overload.flood_of_hot_key_starves_repeated_put`.

**Found by** a model testing delays and storms, at 1a94ae0c.

**How it showed.** 128 ranks with hops run on 32 nodes of 25 Mbit/s. All of them queue puts of 16 KiB on two keys, at eight times what the primaries' links carry. One of those nodes loses power. Each rank also has a thread that puts a hot key with a blocking call, and repeats it until it succeeds. The two keys take over 100 newer puts a second all the while.
Breaks docs/guarantees.md (every key is writable within 30 s) and docs/api.md (the oldest calls go first).
--control offers a fifth of what the links carry, and cuts no power. --no-deaths only floods. --apart leaves the flood to half of the ranks, and the repeated puts to the others.

**Cause**, read: Refusals (peer/refusals.h) keeps a refused call's age by key, for the next call on that key. So the rank's queued puts overwrite and inherit it, and every try has the same odds, about one in six. The waits are indeed geometric. With --apart the longest was 5 s.
