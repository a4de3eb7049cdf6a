# After `a = cshift(b, 1)`, Fortran's `put` stored other bytes

Rank: 1. Status: partly fixed. Tests: `cases.calls.fortran_array_from_intrinsic_stores_other_bytes`, `cases.calls.fortran_refuses_plain_derived_array`, `cases.calls.fortran_array_from_intrinsic_after_integers`.

**Found** by a model trying to break the fix of [bug 126](126-fortran-polymorphic-array.md). e3f1ec6 has it too. `pack`, `reshape`, `eoshift` and `unpack` do
the same.

**Cause.** When an assignment allocates an array from such a function, gfortran 12 leaves the spacing of its elements unset. Fortran code ignores it, but the
strides that C is given are multiples of it.

**Fix.** A spacing below the element's size, or of over 32 bits, cannot be real, and the element's size is used. That covers zeros, addresses and most reals
left on the stack.

**Left.** A small integer there looks like a pointer to components, whose spacing is real, so `put`, `put_if` and `get_into` still move other bytes. `put_array`
is right, as gfortran makes a new descriptor for an argument of assumed rank. The next try is to take values that way, which needs another way to learn a scalar
string's length. Allocating the array before the assignment avoids it.

**Test.** The tester's two cases showed it in 3 of 3 runs before, and pass now. The third is expected to fail.
