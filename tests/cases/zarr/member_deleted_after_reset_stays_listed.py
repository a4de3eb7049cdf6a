"""After a reset, a program deletes a damaged variable from a consolidated group. The call erases the variable
and then raises Lost, so the group still lists it. The release deleted it.

Promise: A10 and A14 (only the listing of a group *without* consolidated metadata raises Lost).

Cause: `Removal` stores nothing and consolidates afresh, which lists the group without its copies, and
`check_members` refuses that after a reset.

The control has no reset.
"""

# Needs: zarr.

from job import CONTROL, run
from zarr_losses import CHUNKS, lose_a_chunk


def scenario(job):
    ranks = job.ranks(8, copies=3)
    guest = job.guest()
    guest.must(f"""
import warnings, zarr
warnings.simplefilter("ignore")
out = store.zarr("out")
group = zarr.create_group(out)
for name in "ab":
    group.create_array(name, data=numpy.ones({CHUNKS}), chunks=(1,))
_ = zarr.consolidate_metadata(out)
documents = {{key: store.get(key).value for key in store.scan("out/") if key.endswith("zarr.json")}}""")
    if not CONTROL:
        lose_a_chunk(job, ranks, "out/a")
        guest.must("for key in documents: key in store or store.put(key, documents[key])")
    outcome = guest("del zarr.open_group(out)['a']")
    listed, is_there = guest("sorted(zarr.open_group(out)), 'out/a/zarr.json' in store")
    return (
        listed != ["b"]
        and f"the deletion gave {outcome}; listed: {listed}; 'a' is stored: {is_there}"
    )


run(scenario)
