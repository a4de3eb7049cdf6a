"""After HOLDFAST_DIR was deleted and written again, `recover` brings an erased key back without
its flag.
"""

# Needs: root.

import glob
import os
import shutil
import time

from job import CONTROL, run
from thin import erased_key_returns

NOTES_ONLY = "ONLY_NOTES_ARE_DELETED" in os.environ


def delete(job):
    if not CONTROL:
        shutil.rmtree(glob.glob(job.dir + "/holdfast.restarts.*")[0] if NOTES_ONLY else job.dir)
    time.sleep(4)
    print("the directory has", sorted(os.listdir(job.dir)))


run(lambda job: erased_key_returns(job, after_erase=lambda: delete(job)))
