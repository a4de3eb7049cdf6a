# C++'s `get_many` over a stream of keys read the last key for all

Rank: 1. Status: fixed. Tests: `cases.languages.cpp_get_many_of_stream_reads_one_key`.

**Found by** a model testing the clients.

**How it showed.** A range of `std::istream_iterator` over "a b c" gave the value of `c` three times. `put_many` has the same code.

**Cause.** A call only points at its key. Elements were copied if the iterator made them on the fly, but a stream's iterator gives a reference, to one element that it reuses.

**Fix.** Elements are used in place only if the iterator is a forward iterator, whose references last.

**Cost.** A copy of each element of a single-pass range.
