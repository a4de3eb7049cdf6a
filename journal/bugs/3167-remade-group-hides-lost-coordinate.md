# A Zarr group that is made again after a reset hides the loss of a coordinate

Rank: 1. Status: fixed. Tests: `cases.zarr.remade_group_hides_lost_coordinate`.

**Found by** a model testing the fixes for Zarr, tables, erasures and resets.

**How it showed.** A reset took the metadata of a group and of its coordinate `hour`. `to_zarr(mode="a")` added a variable with no error, and `sel(hour=2)` then gave the depth at hour 3 (2 of 2 runs, and at 1a94ae0c; 0 of 2 if the group's metadata was spared). A plain `zarr.open_group` does the same. So does setting any attribute of a group that kept its metadata.

**Cause.** `note_if_group` takes each write of a group's metadata for the user's acceptance. Unlike `note_if_new_array`, it does not ask whether a new group has old members. It is another form of bug 2922.

**Fix.** A group that is made over chunks from before the reset gets no mark. Only a write of metadata that is there accepts a loss.

**Test.** The case passes now, also with `--control`.

**Cost.** A group's put makes one more call, and after a reset a new group's makes a scan.
