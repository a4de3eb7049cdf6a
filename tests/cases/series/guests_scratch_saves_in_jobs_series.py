"""A scratch store that a guest opens saves in the job's series, and the next job starts from it."""

# The servers and the guest share the manual's settings, as in one batch script. The job is saved,
# and dies after the guest has used its scratch store. In the control the guest opens none.
# Last, a guest's store whose series is not the job's must still save.

import glob

from saving import CONTROL, HOLDFAST, main, until

GUEST = f"""
import holdfast, os, subprocess
with holdfast.attach(retry_for=30) as store:
    store.put("state", b"the job's")
    subprocess.run(["{HOLDFAST}", "snapshot"], check=True)
    if not {CONTROL}:
        with holdfast.open(dir=os.environ["ROOT"] + "/scratch", rank=0, size=1) as scratch:
            print("SCRATCH has", list(scratch.scan()))
            scratch.put("state", b"scratch")
"""
OWN_SERIES = """
import holdfast, os
with holdfast.attach(retry_for=30):
    with holdfast.open(dir=os.environ["ROOT"] + "/own", rank=0, size=1) as own:
        own.put("state", b"its own")
"""


def scenario(place):
    servers = place.ranks(3, [HOLDFAST, "serve"], **place.saving())
    until(lambda: place.tool("put", "k", "v")[0] == 0, "the job")
    guest = place.start(place.python(GUEST), **place.saving())
    assert guest.wait(30) == 0, guest.output()
    print(guest.output())
    guest = place.start(place.python(OWN_SERIES), snapshot_dir=place.root + "/own-series")
    assert guest.wait(30) == 0, guest.output()
    if not glob.glob(place.root + "/own-series/snapshot-*"):
        return "a guest's store with a series of its own did not save"
    for server in servers:
        server.kill(), server.wait()
    found = place.next_run_reads("state")
    return found != [b"the job's"] and f"the next job finds {found}"


main(scenario)
