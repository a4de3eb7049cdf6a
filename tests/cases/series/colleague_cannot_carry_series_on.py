"""A job is refused a shared snapshot directory with the sticky bit, after a colleague's has closed.

It may not remove that job's claim. In the control the directory has no sticky bit.
"""

# Needs: root.

import os
import subprocess

from saving import CONTROL, main

JOB = "import holdfast\nwith holdfast.open() as store: print('RUN', store.add('runs'))"
AS_STRANGER = ["setpriv", "--bounding-set=-dac_override,-dac_read_search,-fowner"]


def scenario(place):
    for run in (1, 2, 3):
        command = AS_STRANGER + place.python(JOB)
        job = place.rank(0, 1, command, dir=f"{place.root}/job-{run}", **place.saving())
        if job.wait(60) != 0 or f"RUN {run}" not in job.output():
            return f"run {run} does not carry the series on: {job.output()}"
        subprocess.run(["chown", "-R", "12345", place.saved], check=True)
        subprocess.run(["chmod", "-R", "go+rX", place.saved], check=True)
        os.chmod(place.saved, 0o777 if CONTROL else 0o1777)
    return None


main(scenario)
