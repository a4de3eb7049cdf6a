# A sequence class of the user's own still lost the masks of its arrays

Rank: 1. Status: fixed. Tests: `cases.languages.own_sequence_of_masked_arrays_loses_masks`, `users.conversions`.

**Found** by a model trying to break the fix of [bug 13](013-list-of-masked-arrays.md).

**Cause.** That fix looked into subclasses of `Sequence`. NumPy looks into anything with `__len__` and `__getitem__`.

**Fix.** The same test as NumPy's, which leaves out objects that it reads as memory. Each item is fetched once, so what is checked is what is stored.

**Test.** The case failed before this fix, and passes now.
