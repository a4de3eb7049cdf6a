# After `a = cshift(b, 1)`, Fortran's `put` stored other bytes

Rank: 1. Status: fixed. Tests: `cases.languages.fortran_moves_other_bytes_than_its_elements`, `cases.languages.fortran_array_from_intrinsic_stores_other_bytes`.

**Found** by a model trying to break the fix of [bug 126](126-fortran-polymorphic-array.md). e3f1ec6 has it too. `pack`, `reshape`, `eoshift` and `unpack` do
the same.

**Cause.** When an assignment allocates an array from such a function, gfortran leaves the spacing of its elements unset. Fortran code ignores it, but the
strides that C is given are multiples of it. gfortran 12 passes it on for a whole array of assumed shape. gfortran 16 also does for sections and for assumed rank,
so there `put_array` was wrong too.

**Fix.** The binding never follows that spacing. If it equals the element's size, or cannot be real (smaller, or of over 32 bits), the element's size is used.
Otherwise the array is refused, whatever its type. A first fix followed a spacing that could be real, and so still moved other bytes after small integers.

**Test.** The first case tries seven kinds of litter on the stack, and a pointer to components, whose spacing is real. Before, it read wrong values and crashed.
It passes with gfortran 12.2 and 16.2.

**Cost.** Such an array is now refused where it was stored wrongly ([bug 230](230-fortran-refuses-array-from-intrinsic.md), which has the other tries). A pointer
argument that points to components worked, and is refused. gfortran 12 itself reads the wrong elements when one is passed on to an array of assumed shape.
