# Fortran refused `z(::4, :)` if that was one row

Rank: 3. Status: fixed. Tests: `users.calls`.

**Found** by a model testing the fix of [bug 232](232-fortran-transposed-component.md). e3f1ec6 stored it rightly. It needs a complex or derived type.

**Cause.** That fix refused all strides that an ordinary section does not have, also those that no transposition has.

**Fix.** It refuses only those that a transposition can have: each row ends before the next begins.

**Test.** It fails before the fix.

The rule on strides has since been deleted, so no row is refused.
