# Fortran's `get_array` said OK and read nothing into an array that it should have refused

Rank: 1. Status: fixed. Tests: `cases.languages.fortran_refused_get_array_says_ok`.

**Found** by a model testing the clients, with an assumed-size `y(*)` and a pointer to components. A checkpoint's `get` did the same, so a restart went on from zeros. e3f1ec6 has it for `y(*)`.

**Cause.** A refused array was passed on with no address, which asks the C API to allocate. It read into new memory, and never looked at the mark of refusal.

**Fix.** The binding never passes an array without an address, as it already did for empty ones ([bug 8](008-empty-view.md) is the same in C++). The call ends `InvalidArgument`.

**Test.** The case fails before the fix.
