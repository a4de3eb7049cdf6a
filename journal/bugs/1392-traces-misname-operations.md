# Histories and traces gave some operations the wrong name

Rank: 3. Status: fixed, and never released. Test: `users.reference`.

**Found by** that test, after `Op::kAppend` was added. A trace showed an add as a restore, and stopped with `array::at` on a settle.

**Cause.** The names are a list in the order of `Op`, and nothing tied its length to that.

**Fix.** The list has the new name, and a `static_assert`.
