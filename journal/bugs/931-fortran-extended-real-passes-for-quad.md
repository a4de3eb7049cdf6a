# Fortran reads an array of `real(10)` as `real(16)`

Rank: 1. Status: fixed. Tests: `cases.languages.fortran_typed_calls_mistake_elements`, `cases.languages.fortran_extended_real_passes_for_quad`.

**Found** by a model testing the clients. 3.0 was read as 1.96E-4942 with OK, and the reverse as 0. So with `complex(10)` and `complex(16)`. Each kind reads its own arrays correctly.

**Cause.** For an argument of any type, gfortran derives the kind from the element's size, which is 16 bytes for both. Both are stored as `V16`.

**Tried.** We printed the standard descriptor and gfortran's own for the four types, under 12.2 and 15.3. Type, kind, element size and spacing are the same for both kinds, so no check can tell.
A procedure for `real(10)` cannot share a generic name with one for any type. `class(*)` and a procedure for each type know the kind, but move wrong elements of other arrays ([fortran-arguments.md](../fortran-arguments.md)).
Refusing both kinds would break programs under `-fdefault-real-8`, whose `double precision` is `real(16)`.

**Fix.** Arrays and checkpoints have a procedure of assumed rank for each kind, which labels the type: `V16[real10]` or `V16[real16]`. C++ labels its types that NumPy lacks too.
Plain `V16`, as earlier versions stored both, matches either label. Storing `real(10)` as `f16` was not chosen: it must go on reading old `V16`, and so would still read a new `real(16)`.
