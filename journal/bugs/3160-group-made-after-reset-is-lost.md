# After a reset, a new Zarr group that is made as a parent is `Lost`

Rank: 2. Status: fixed. Tests: `cases.zarr.group_made_after_reset_is_lost`.

**Found by** a model testing the fixes for Zarr, tables, erasures and resets.

**How it showed.** `to_zarr(store.zarr("new"), group="ocean")` on a path that had never been used gave `Lost` (3 of 3 runs; 0 of 2 with no reset; 0 of 1 at 1a94ae0c). So did listing a new root after `zarr.create_array(name="a")` or `zarr.save_group`. The manual refuses only older groups.

**Cause.** Zarr makes parents with `set_if_not_exists`, which does not call `note_if_group`. The fix of bug 2922 takes a group with no mark for an older one.

**Fix.** `set_if_not_exists` notes a group as `set` does.

**Test.** The case passes now, also with `--control`.

**Cost.** None is known.
