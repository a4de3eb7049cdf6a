# On a guest with no `retry_for`, `store.zarr(path)` ends Unavailable after 2 s of an outage, where the Zarr store's calls have 60 s

Rank: 3. Status: fixed. Tests: `cases.zarr.making_zarr_store_gives_up_after_2_s`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Promise: docs/zarr.md, and docs/zarr.md ("Calls wait out failovers for the handle's retry_for, or else for 60 s").
With --control the Zarr store is made before the pause. Either way the guest has used one before.

**Cause** (read, and borne out by the control): ZarrStore.__init__ in bindings/python/holdfast/zarr.py asks for the job's identity (holdfast_source_of, which fetches a view) through the user's handle.

**Fix.** That call has the same 60 s as the store's others. See [a Zarr store is its handle](../zarr-store-is-its-handle.md).

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** None.
