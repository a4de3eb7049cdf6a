# A Zarr store looks for its job in another directory than its handle did, if the path has `link/..`

Rank: 3. Status: fixed. Tests: `cases.zarr.zarr_misses_job_behind_link_and_dots`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** With HOLDFAST_DIR=$SCRATCH/../job, where $SCRATCH is a symbolic link, the ranks and plain calls work. The first Zarr call says that no job has started.
Promise: docs/zarr.md ("They attach as guests, or open the snapshot").
With --control the path has no link.

**Cause** (read, and shown by the path in the message): reach_of in bindings/python/holdfast/sources.py calls os.path.abspath, which drops `link/..` as text, while the kernel follows the link first.

**Fix.** The directory is made absolute with its `..` left in.

**Test.** The case shows the fault at 1a94ae0c, and now passes with and without `--control`.

**Cost.** None.
