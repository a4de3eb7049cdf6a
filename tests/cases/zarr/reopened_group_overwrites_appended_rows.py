"""A program opens a consolidated group anew before each append, and uses only the newest object.
Each append succeeds, and overwrites the row of the one before. Setting an attribute drops the rows.

Promise: A12, and docs/zarr.md: no data is silently overwritten, and outdated metadata raises Conflict.
The manual's caveat is about the older of two objects, and its advice is followed here.

Cause (read): `MetadataVersions._is_outdated` in metadata_versions.py accepts a put if either the
store's last direct read or its last read of a consolidated copy is current. Here the copy was read
later and is outdated, and the document that is put has the copy's shape.

The control calls `store.zarr` anew for each opening, and then gets Conflict.
"""

# Needs: zarr.

from job import CONTROL, run

APPEND = """
import warnings, zarr
warnings.simplefilter("ignore")
out = store.zarr(path)
zarr.create_group(out, zarr_format=form).create_array("depth", data=numpy.zeros(1), chunks=(1,))
zarr.consolidate_metadata(out)
expected = [0.0]
for row in 1.0, 2.0, 3.0:
    try:
        zarr.open_group(store.zarr(path) if is_new else out)["depth"].append([row])
        expected.append(row)
    except holdfast.Conflict:
        pass
expected, zarr.open_array(store.zarr(path), path="depth")[:].tolist()
"""


def scenario(job):
    job.ranks(3)
    guest = job.guest()
    for form in 3, 2:
        expected, found = guest(APPEND, path=f"out{form}", form=form, is_new=CONTROL)
        if expected[:2] != [0, 1]:
            return f"format {form}: the first append was refused, though its array was up to date"
        if found != expected:
            return f"format {form}: the appends that succeeded make {expected}, and it has {found}"


run(scenario)
