# A Fortran program under `-fcoarray` crashed in `put_many` and `get_many`

Rank: 2. Status: fixed. Tests: `cases.languages.fortran_coarray_program_crashes_in_batch`.

**Found** by a model testing the clients. The program needed only the flag, and no coarray.

**Cause.** Under `-fcoarray`, gfortran adds a hidden token for each allocatable component of a type, unless the type has it already. `holdfast_result` had 72 bytes in the library and 88 in the program, which stepped through arrays of results wrongly.

**Fix.** The module is compiled with `-fcoarray=single`. The tokens are then in the `.mod` file, and every program sees 88 bytes. `-fcoarray=lib` would have made the library need a coarray runtime.

**Test.** The case fails before the fix. We also ran `tests/users/fortran_calls.f90` under gfortran 12.2, and the ensemble example under 12.2 and 15.3, each with `none`, `single` and `lib`.

**Cost.** 16 bytes for each result. A program's objects must be compiled again with the new `.mod` file.
