# `put_array` and a checkpoint's `put` scrambled a NumPy array whose axes had been moved

Rank: 1. Status: fixed. Tests: `cases.languages.permuted_array_is_scrambled`, `users.conversions`.

**Found** by a model testing the ensemble calls. `numpy.moveaxis(field, 0, -1)` was acknowledged, and came back with the right shape and its
elements in the wrong places. No fault was needed.

**Cause.** `dense` made an array contiguous with `copy(order="K")`, which keeps a permutation of the strides. `described` then called everything
that was not in C order Fortran order. The tests had only arrays in one of the two orders, and a reversed one of one axis.

**Fix.** `dense` copies into Fortran order if the strides rise, and otherwise into C order. `described` refuses any other layout, so no later
caller can make the same guess.

**Test.** A seeded test puts 1,500 arrays of random shapes, kinds, byte orders, permutations, gaps and broadcasts, and reads them back. It failed before the fix.

**Cost.** None: such an array was copied once before, too. Arrays that are stored already cannot be mended by the library, as the permutation was never stored.
