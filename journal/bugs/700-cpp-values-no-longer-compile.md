# C++ programs that stored the right bytes no longer compiled

Rank: 3. Status: fixed. Tests: `api.Boundary.PutManyTakesPairsAndLiteralsInBraces`, `api.Bytes.AreAllOfAContainerAndAllOfAStringButItsEnd`.

**Found** by a model testing the fix of [bug 5](005-const-char-array.md). Its fixer then compiled 46 ways to give a value, with this and e3f1ec6's headers, under GCC 12 and Clang 14.
Among those that broke were `put_many({std::pair{key, view}})`, `put_many({first, last})`, `Bytes(object)` for an object that converts to `const char*`, and an `extern const char text[]`.

**Cause.** That fix took C strings by a template, which allows no conversion, and braced lists as `KeyValue`s, which no pair converted to.

**Fix.** A pair converts to a `KeyValue`. The constructor for C strings is a plain one again. It takes a `const volatile char*`, so an array still prefers those that see its size.

**Test.** Neither test compiles before the fix.

**Still refused.** A literal that a template forwards, as in `std::pair<std::string_view, Bytes>{"a", "b"}` or `emplace_back`, arrives just as the array of bug 5 does. To make the pair convert it
at the caller's line, `Bytes("b")` would have to stop compiling. The changelog has that step. So is `put_many({pairs})`, with needless braces around a vector.
