# What is stored is what was given

Python's calls took any object, and trusted it unless they knew of a danger. Bugs 2051 to 2054 and 2232 were each a type that nobody had thought of.

Now only exact known types take a short cut. `exact_array` serves every call on arrays, and `check_elements` every buffer.

| Question | Chosen | Not chosen |
|---|---|---|
| A list that fits no one type | Convert it, compare each element, and refuse it if one has changed | Rules about which types may mix. They would refuse `[0, 0.5]`, or miss `[2**53 + 1, 0.5]` |
| Words that would all fit `uint64` | Refuse those too | Choosing that type. The stored type would then depend on the values |
| A wrapped buffer | Check the object that owns the memory | Refusing wrappers, as `item.view` is one |
| A subclass of list or dict | Copy each value as it comes | Asking which methods it overrides |

An object's own `__array__` is still taken at its word, except for Dask's and those of tables and their columns ([bug 2923](bugs/2923-table-of-64-bit-ints-is-saved-rounded.md)). If it rounds or fills, the library never sees what it had before.

`tests/cases/languages/*_value_reads_back_changed.py` put seeded values through the calls of each language. At 1a94ae0c Python's reports 1,197 calls from 400 seeds, C++'s does not compile,
as `add_bytes` took no container, and Fortran's passes.
