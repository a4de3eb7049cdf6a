"""A snapshot that was opened through a link can no longer be read once the link names a newer one.

The snapshot that was opened is still there, and intact. With --control the link stays.
"""

from job import CONTROL, run

CODE = """
for state in "old", "new":
    store.put("state", state.encode())
    store.snapshot(f"{root}/{state}").wait()
os.symlink("old", root + "/latest")
reader = holdfast.open_snapshot(root + "/latest")
assert reader["state"] == b"old"
os.symlink(target, root + "/next")
os.rename(root + "/next", root + "/latest")
try:
    got = reader["state"]
except holdfast.Error as error:
    got = str(error)
[got]
"""


def scenario(job):
    (got,) = job.ranks(3)[0](CODE, root=job.root, target="old" if CONTROL else "new")
    print("the second get gave", got)
    return got != b"old" and "the reader has lost its snapshot"


run(scenario)
