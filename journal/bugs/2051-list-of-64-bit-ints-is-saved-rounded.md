# A list of 64-bit integers is saved with OK, and comes back as other numbers

Rank: 1. Status: fixed. Tests: `cases.languages.list_of_64_bit_ints_is_saved_rounded`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** A model checkpoints its random generator's state, four unsigned words, as a list or tuple. If one has its top bit set and another has not, all are stored as floats and lose their last 11 bits. So a restart goes on from another state. Each word alone is saved exactly, and so are lists whose top bits agree, so it depends on the values. It holds for `put_fields`, `put` and `put_array`.
Promise: ensemble.h and docs/ensembles.md (an array keeps its type; a wrong one is refused, never converted), and docs/guarantees.md: a get gives numbers that were never put. Refusing the list would be right too, as for one with 2**64.
With --control all four words have the top bit.

**Cause** (read, and borne out by the control): dense in bindings/python/holdfast/arrays.py leaves the type to numpy.asarray, which takes int64 for some elements and uint64 for others, and promotes the two to float64.

**Fix.** `exact_array` compares the array with the list that it was made from, and refuses it if an element has changed. That also covers a large int beside a float, a number beside a string, rows of two types, and a string that ends in NUL. See [exact values](../exact-values.md).

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** A list of ints, or of mixed types, is read once more. Arrays pay nothing.
