# A refused `del group[name]` left an array of fill values

Rank: 1. Status: fixed. Tests: `cases.zarr.refused_deletion_leaves_array_of_fill_values`.

**Found by** a model testing clients and connectors.

**How it showed.** It raised `Conflict`, the chunks were gone, and the group's copies still listed the array.

**Cause.** That of [5502](5502-refused-zarr-resize-erases-rows.md): Zarr erases first.

**Fix.** A deletion stores no attributes, so nothing can be refused. The group is consolidated afresh.
