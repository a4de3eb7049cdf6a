# Threads that set attributes of one Zarr array lost some

Rank: 1. Status: fixed. Tests: `cases.zarr.threads_of_one_array_revert_attributes`, `cases.zarr.threads_of_one_array_lose_attributes`.

**Found by** a model testing the fixes of Zarr. Release 0.7.0 has it too.

**How it showed.** A call returned, and its attribute was not stored.

**Cause.** Each call encodes the attributes and then puts them, and the puts overtook each other.

**Fix.** The changes of one object take turns. Each is judged by the attributes that it began with.

A second tester found that this covered only new names: `attrs[name] = value` copies all attributes before its turn, and so put old values back. Those calls now take a lock first.
