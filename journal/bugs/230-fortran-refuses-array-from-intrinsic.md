# Fortran may refuse an array that `a = cshift(b, 1)` has allocated

Rank: 3. Status: open. Tests: `cases.languages.fortran_array_from_intrinsic_after_integers`.

**Found** by the model that fixed [bug 133](133-fortran-array-from-intrinsic.md), of which it is the remainder. It shows when the stack held a small integer where
the array's descriptor lies. Allocating the array first avoids it, and the error says so.

**Cause.** gfortran's descriptor of such an array can equal, in every field, that of a pointer to components. The two need different bytes moved.

**Tried,** by printing the descriptors that gfortran 12.2 and 16.2 pass:

| Argument | Result |
|---|---|
| Assumed rank | Tells them apart in 12, but not in 16. In both, a literal string arrives with length 1, and a concatenation with 0 |
| `class(*)`, `bind(c)`, or no `target` | The unset spacing arrives in 16. In 12, `class(*)` gives the wrong address for `cells%depth` |
| `contiguous` | Tells them apart, as the caller packs the pointer. But under `-Ofast` it packs sections on the stack, and a large one crashes every rank |

Arguments of a declared type take such an array, but silently read the wrong elements through the pointer ([fortran-arguments.md](../fortran-arguments.md)).
So the library has no safe fix. The compiler would have to set the spacing.
