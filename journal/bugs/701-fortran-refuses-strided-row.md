# Fortran refused `z(::4, :)` if that was one row

Rank: 3. Status: fixed. Tests: `users.calls`.

**Found** by a model testing the fix of [bug 232](232-fortran-transposed-component.md). e3f1ec6 stored it rightly. It needs a complex or derived type.

**Cause.** That fix refused all strides that an ordinary section does not have, also those that no transposition has.

**Fix.** It refuses only those that a transposition can have: each row ends before the next begins.

**Test.** It fails before the fix.

**Still refused** is a row whose stride also passes its last column, such as `z(::4, :)` of a matrix of 1 by 3. Its descriptor is that of `transpose(w(:3, :)%im)` for a `w` of 4 by 1, in every field.
