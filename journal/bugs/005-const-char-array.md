# C++ stored 2 bytes of a `const char[4096]`

Rank: 1. Status: fixed. Tests: `cases.languages.cpp_const_char_array_cut_short`, `api.Bytes.AreAllOfAContainerAndAllOfAStringButItsEnd`.

**Found** by a model testing the clients. The same line stored 4,096 bytes of a plain array, and 2 through a const reference.

**Cause.** A const array of `char` chose the constructor for C strings.

**Fix.** Such an array has the type of a string literal, so no overload tells text from data. A `consteval` constructor takes literals and `constexpr` arrays,
and the compiler refuses the rest. The caller writes `std::span` or `std::string_view`. Arrays that are not const are stored whole, as before.

| Option | Why not |
|---|---|
| Drop the last byte if it is the only NUL | Loses a byte of some data, and silently changes what a padded text buffer stores |
| Ask whether the address is read-only | Depends on where the compiler puts a local constant |
| `__builtin_constant_p` | Depends on the optimization level |

**Test.** The case fails on e3f1ec6. It had to change, as its program no longer compiles: it now accepts the refusal only if the same program with `std::span`
stores every byte.

**Cost.** Some programs need an edit, which the compiler points to. A model testing the fix listed `wet ? "wet" : "dry"`, a forwarded literal and a local
`constexpr` array. We kept the fix, as the old bug lost data in silence. `std::pair` forwards a literal as a plain array, so `put_many` now takes a braced list as
`KeyValue`s.
