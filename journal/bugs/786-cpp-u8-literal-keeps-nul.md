# C++ stores the final NUL of a `u8"..."` literal

Rank: 3. Status: open. Tests: `cases.clients.cpp_u8_literal_keeps_its_nul`.

**Found by** a model testing the clients. `put("k", u8"done")` stores 5 bytes. By reading, e3f1ec6 does too, and `L`, `u` and `U` literals keep theirs.

**Cause.** Such a literal has the type of any constant array of its characters, and `Bytes` stores all of an array. Only `char` has a rule for literals ([bug 5](005-const-char-array.md)).

**Tried.** The same `consteval` constructor for `char8_t`. It takes the literal, but a `char8_t` array in a constant struct then no longer compiles. e3f1ec6's manual allows that value, and
it is stored whole, so this would be [bug 700](700-cpp-values-no-longer-compile.md) again. For `char` that price was paid to stop a loss of data; here none is lost.

A literal could also be told by its old conversion to a writable pointer, which a constant array lacks. GCC 12 does that with a warning at every use, and Clang 14 not at all, so the two would store different bytes.

**Not chosen.** Dropping a last zero at run time would silently shorten such arrays. No overload can tell the two apart, as they have one type.
