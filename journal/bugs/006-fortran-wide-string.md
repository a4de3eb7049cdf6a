# Fortran stored 4 of the 40 bytes of a kind-4 string

Rank: 1. Status: fixed. Tests: `cases.languages.fortran_wide_string_cut_short`, `users.calls`.

**Found** by a model testing the clients.

**Cause.** gfortran 12's `storage_size` of a polymorphic string leaves out its length, and only the default kind had a branch of its own.

**Fix.** Both kinds of character have one. Arrays of wide strings were right, and are now tested.

**Test.** The case fails on e3f1ec6 and passes now.
