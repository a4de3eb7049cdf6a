# C++ took every `constexpr char` array for a string literal

Rank: 1. Status: fixed. Tests: `cases.languages.cpp_constexpr_char_array_loses_last_byte`.

**Found** by a model trying to break the fix of [bug 5](005-const-char-array.md). `{1, 0, 1, 0}` lost its last byte, and padded text now kept its padding, a
regression.

**Fix.** The compiler refuses a constant that ends with a NUL and has another before it. One whose only NUL is its last is a string literal in every respect
that C++ can see, and is stored without it.

**Test.** The tester's case showed it in 3 of 3 runs before. It now writes what the compiler refuses as the compiler advises, and checks the same sizes.
