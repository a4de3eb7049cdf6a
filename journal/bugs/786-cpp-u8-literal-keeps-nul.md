# C++ stores the final NUL of a `u8"..."` literal

Rank: 3. Status: fixed. Tests: `api.Bytes.AreAllOfAContainerAndAllOfAStringButItsEnd`, `cases.languages.cpp_u8_literal_keeps_its_nul`.

**Found by** a model testing the clients. `put("k", u8"done")` stores 5 bytes. By reading, e3f1ec6 does too, and `L`, `u` and `U` literals keep theirs.

**Cause.** Such a literal has the type of any constant array of its characters, and `Bytes` stores all of an array. Only `char` has a rule for literals ([bug 5](005-const-char-array.md)).

**Fix.** All five types of character follow that rule. A constant array of them that is not a `static constexpr` no longer compiles without `std::span` or a string view. We first thought that too high a price.

**Tried.** A literal could also be told by its old conversion to a writable pointer, which a constant array lacks. GCC 12 does that with a warning at every use, and Clang 14 not at all, so the two would store different bytes.

**Not chosen.** Dropping a last zero at run time would silently shorten such arrays. No overload can tell the two apart, as they have one type.
