# Fortran stored only the declared type's part of a `class(t)` array

Rank: 1. Status: fixed. Tests: `cases.languages.fortran_polymorphic_array_cut_short`, `users.calls`.

**Found** by a model testing the clients. `put` and `get_into` both said OK.

**Cause.** gfortran 12 gives such an array the element size of its declared type, so the rest of each element passed for a gap.

**Tried.** Taking arrays as `class(*)` gives the right size. But gfortran 12 then passes wrong addresses or strides for `cells%depth`, for pointers to
components and for arrays of strings.

**Fix.** The standard descriptor cannot tell this array from `cells(::2)`, but gfortran's own has the elements' spacing. If that differs from the size of a
derived type, the array is refused. It cannot be stored instead, since a pointer to derived components looks the same, and a get would overwrite their
neighbours. We expected `select type` to help, but
gfortran 12 keeps the declared size there too.

**Test.** The case fails on e3f1ec6. It now accepts a refusal, if the same calls on a plain copy bring every element back.

**Cost.** A pointer to components of a derived type, which worked, is refused too. [Bug 133](133-fortran-array-from-intrinsic.md) extends the rule to all types.

**Since then** every derived type is refused ([bug 3721](3721-fortran-stores-addresses-of-components.md)).
