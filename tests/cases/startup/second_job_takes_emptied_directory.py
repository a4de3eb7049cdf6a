"""A job that is launched just after a live job's directory was removed takes that directory for good.

Commands then get "not found" for acknowledged keys. In the control the launch comes 4 s later.
"""

import shutil

from job import run
from second_launch import launch_after

run(lambda job: launch_after(job, shutil.rmtree))
