# `put_many` of a dict or list subclass that makes its values on demand, in one buffer, stores the last value under every key, and gives a version for each

Rank: 1. Status: fixed. Tests: `cases.languages.put_many_of_lazy_subclass_stores_last_value`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Promise: holdfast.h (values are copied) and docs/guarantees.md: a get gives bytes that were never put under that key.
With --control the same classes do not derive from dict or list.

**Cause** (read, and borne out by the control): is_plain in bindings/python/batch.cpp uses PyDict_Check, PyList_Check and PyTuple_Check, which subclasses pass. Batch then skips keep_value, and holds only a pointer to each value until all have been made.

**Fix.** Only an exact list, tuple or dict is plain, and only if each of its pairs is read without running code. The values of any other are copied as they come.

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** A batch from a subclass, such as `OrderedDict`, is copied once more. Its conversion is not cut off after 0.3 s, as with a generator.
