"""Another user makes the snapshot directory before the job, and so can take its snapshots away.

The directory lies in a sticky one that all may write in, as /tmp and many scratch file systems are.
In the control its owner is a colleague, who has given it to a group of the job's user.
"""

# Needs: root.

import os

from saving import CONTROL, main

JOB = "import holdfast\nwith holdfast.open() as store: store.put('state', b'a day of work')"


def scenario(place):
    os.chmod(place.root, 0o1777)
    os.mkdir(place.saved)
    os.chown(place.saved, 54321, os.getegid() if CONTROL else 54321)
    os.chmod(place.saved, 0o777)
    job = place.rank(0, 1, place.python(JOB), **place.saving())
    code = job.wait(60)
    if CONTROL:
        return code != 0 and job.output()
    if code == 0:
        return "the job has left its only snapshot in a stranger's directory"
    assert "belongs to user 54321" in job.output() and not os.listdir(place.saved), job.output()
    return None


main(scenario)
