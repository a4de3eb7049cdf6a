# A large `put_array` never ended while another process kept erasing its prefix

Rank: 2. Status: fixed. Tests: `cases.arrays.erase_prefix_starves_put_array`, `recipes.LargeArray.ItIsPutThoughItsPrefixIsErasedAtEveryCall`, `recipes.LargeArray.AnEraseOfItsPrefixFreesTheChunksOfAGuestThatDied`.

**Found by** two models that followed a lead. The fix of [bug 684](684-erase-prefix-tears-array.md) caused it. A put of 100 MiB had not ended after 30 s.

**Cause.** `erase_prefix` gave up every upload whose chunks it saw, and the writer began again each time.

**Fix.** It gives up only a call's first upload, and only until that is sealed. The list marks a repeat in a field that is unused until then, so its format is the same.
Sparing all uploads would be simpler, but a killed guest's chunks would then outlast an `erase_prefix` by a minute, as in [bug 445](445-killed-guests-part-fills-store.md). The last test guards that, and passes on the old code too.

**Cost.** A put beside an `erase_prefix` may upload twice. If a guest dies in a repeat, its chunks outlast an `erase_prefix`, and go within the usual 80 s. So do those of one that dies just before its commit on an absent key ([bug 805](805-killed-guests-first-array-stays.md)).
