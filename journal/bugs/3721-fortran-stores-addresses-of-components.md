# Fortran stored the address of an allocatable component

Rank: 1. Status: fixed. Tests: `cases.languages.fortran_stores_addresses_of_components`, `cases.languages.fortran_takes_a_type_that_holds_addresses`, `users.calls`.

**Found by** a model reviewing the bugs of rank 1.

**How it showed.** A program put a derived type whose allocatable component held 1, 2, 3, and then changed it. `get_into` was OK, and gave 9, 9, 9.

**Cause.** A value was stored as it lay in memory. A comment forbade pointer and allocatable components, but nothing checked that, and no descriptor says whether a type has them.

**Fix.** Every call refuses a derived type. The caller puts its components, or its bytes. See [fortran-arguments](../fortran-arguments.md#strings-and-derived-types).

**Test.** Both cases fail at 3d83c52e, and pass with gfortran 12.2 and 16.2.

**Cost.** One edit for each put or get of a plain derived type. The stored bytes are the same.
