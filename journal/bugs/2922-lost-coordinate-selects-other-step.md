# If a reset takes a coordinate's metadata, xarray selects the values of another step

Rank: 1. Status: fixed. Tests: `cases.zarr.lost_coordinate_selects_other_step`.

**Found by** a model testing the clients and connectors.

**How it showed.** A dataset without consolidated metadata had the coordinate `hour` = 1, 2, 3. A reset took `hour/zarr.json`. The dataset then opened without it, and `sel(hour=2)` gave the depth at hour 3
(3 of 3 runs; 0 of 2 if the reset took another key). It also shows at 1a94ae0c.

**Cause.** `check_not_lost` lets absent metadata pass, as [bug 2231](2231-chunk-lost-to-reset-reads-as-fill-value.md) took that for an error in Zarr itself.
But Zarr's listing of a group skips such a member with a warning, though its chunks are still there. With no coordinate, xarray takes labels for positions.

**Fix.** After a reset, listing a group raises `Lost` unless its metadata has been written since. Looking for chunks without metadata would miss a coordinate whose only chunk went too.

**Test.** The case showed the fault for its finder, and passes now.

**Cost.** That also refuses groups that lost nothing, until `update_attributes({})`. Consolidated metadata, which is xarray's default, needs no listing.
