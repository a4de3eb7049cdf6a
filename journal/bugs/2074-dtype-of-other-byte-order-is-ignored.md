# `get_array(key, dtype=">f8")` gives little-endian elements with OK: neither that type, nor a refusal

Rank: 3. Status: fixed. Tests: `cases.arrays.dtype_of_other_byte_order_is_ignored`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** A program that put big-endian numbers, and names that type in its get, writes other bytes to its model's file with `tofile` than it read. An `out` of that type is refused.
Promise: docs/ensembles.md (a wrong type is refused), and get_array's "Raises InvalidArgument unless it has the `dtype`".
With --control the type has the machine's byte order.

**Cause** (read, and borne out by the control): _type_of in bindings/python/holdfast/arrays.py leaves the byte order out, and read_array checks it only for `out`.

**Fix.** The result is converted to the byte order that was asked for. With `out`, the two types must be equal.

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** None.
