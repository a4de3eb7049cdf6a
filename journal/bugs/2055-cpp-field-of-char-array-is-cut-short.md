# C++: Fields::add_bytes of a character array saves only the bytes before its first NUL, with OK

Rank: 1. Status: fixed. Tests: `cases.languages.cpp_field_of_char_array_is_cut_short`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** `char seed[16]`, filled by memcpy or read(), is stored whole by put, append and finish. As a field of a checkpoint it is cut short, so a restart gets 3 of its 16 bytes. An array with no NUL is read past its end. So is a literal such as "ab\\0cd" cut.
Promise: result.h (an array gives all its bytes, or does not compile); checkpoints.h; call.h, "A container gives all of its bytes".

**Cause** (shown): include/holdfast/checkpoints_handle.h, Fields::add_bytes takes a std::string_view and not a holdfast::Bytes, so the array decays to a C string. The control passes std::string_view(seed, sizeof seed). A program that no longer compiles is no fault.

**Fix.** `add_bytes` takes a `holdfast::Bytes`, as every other call with a value does.

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** A program that kept text in a larger `char` array must pass `std::string_view(array)`.
