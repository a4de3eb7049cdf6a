"""A job that opens on another host just after a snapshot directory was moved takes its series.

In the control it opens once the first job has made its claim again.
"""

# Needs: root.
# Expected to fail in some runs: bug 2764.

import glob
import os

from place import CONTROL, until
from two_hosts import run


def scenario(hosts):
    saved = hosts.root + "/saved"
    hosts.serve(0, 0, 1, snapshot_dir=saved)
    until(lambda: glob.glob(saved + "/.tenant.*/holdfast.job"), "a claim")
    os.rename(saved, hosts.root + "/archive")
    if CONTROL:
        until(lambda: glob.glob(saved + "/.tenant.*/tenant"), "a new claim")
    directory = hosts.root + "/second"
    second = hosts.serve(1, 0, 1, snapshot_dir=saved, dir=directory)
    until(lambda: second.poll() or os.path.exists(directory + "/holdfast.job"), "an open")
    return second.poll() is None and "a job opened beside the healthy one"


run(scenario)
