# An outdated Zarr array undid a new fill value or encoding, or wrote chunks in the old one

Rank: 1. Status: fixed. Tests: `tests/science/test_zarr_objects.py`.

**Found by** a model testing Zarr, and the chunks by a model reading the code.

**How it showed.** Setting an attribute stored the old codecs over the new array's. A write stored chunks that the new array read wrongly, or chunks of no array.

**Cause.** Only six fields of a group's copy were compared. A write of chunks never looked at the metadata.

**Fix.** [An object changes the store only if its own metadata is the stored one](../zarr-objects.md). A write reads the metadata after the versions of its chunks, and compares all but the shape, the attributes and the names of the axes.

**Limits.** A write that has passed this check may overlap the making of the new array, like any two writes. An array on a store that hides ours, and is no `WrapperStore`, keeps its own pipeline and is not checked.
