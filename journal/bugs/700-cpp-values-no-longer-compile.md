# C++ programs that stored the right bytes no longer compiled

Rank: 3. Status: fixed. Tests: `api.Boundary.PutManyTakesPairsAndLiteralsInBraces`, `api.Bytes.AreAllOfAContainerAndAllOfAStringButItsEnd`, `cases.languages.cpp_variable_length_char_array_cut_short`.

**Found** by a model testing the fix of [bug 5](005-const-char-array.md). Its fixer then compiled 46 ways to give a value, with this and e3f1ec6's headers, under GCC 12 and Clang 14.
Among those that broke were `put_many({std::pair{key, view}})`, `put_many({first, last})`, `Bytes(object)` for an object that converts to `const char*`, and an `extern const char text[]`.

**Cause.** That fix took C strings by a template, which allows no conversion, and braced lists as `KeyValue`s, which no pair converted to.

**Fix.** A pair converts to a `KeyValue`. Another constructor takes objects that convert to a C string.

**What went wrong first.** That constructor took a `const volatile char*`, so that an array preferred those that see its size. A model testing it found that `char packed[n]` and a flexible member
then passed for text, and were cut at their first zero, as in e3f1ec6. The case shows that.

**Test.** Neither unit test compiles before the fix.

**Still refused.** A literal that a template forwards, as in `std::pair<std::string_view, Bytes>{"a", "b"}` or `emplace_back`, arrives just as the array of bug 5 does. To make the pair convert it
at the caller's line, `Bytes("b")` would have to stop compiling. The changelog has that step. An `extern const char text[]` has the type of a flexible member, so it needs `std::string_view` too. Also refused are a `volatile` pointer, and `put_many({pairs})`, with needless braces around a vector.
