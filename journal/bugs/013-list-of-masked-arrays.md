# A list of masked arrays was stored without its masks

Rank: 1. Status: fixed. Tests: `cases.leads-languages.list_of_masked_arrays_loses_masks`, `users.conversions`.

**Found** by a model following up leads. `put_array(key, [u, v])` stored the fill value of `u` and `v` as data.

**Cause.** Only the outermost object was checked, and `numpy.asarray` drops masks.

**Fix.** `_unmasked` walks nested sequences, and converts each object that has `__array__` once, keeping its class. That also covers three variants:
`numpy.ma.masked` in a list, which became NaN; an object whose `__array__` gives a masked array, as a netCDF variable's does; and a masked `out`,
which would have hidden what was read.

**Test.** `test_masked_elements_are_refused_at_any_depth` failed before the fix.

**Cost.** One more pass over the types of a list's elements. An array costs nothing more.
