"""`holdfast put KEY ++` stores standard input instead of `++`, and exits 0."""

import subprocess
import sys

from job import BUILD, run


def scenario(job):
    ranks = job.launch(3, lambda rank: {"log": "off"})
    value = "+++" if "--control" in sys.argv else "++"
    subprocess.run(
        [BUILD + "/bin/holdfast", "put", "--dir", job.dir, "trend", value],
        stdin=subprocess.DEVNULL,
        check=True,
    )
    stored = ranks[0]("get", "trend")[0]
    return None if stored == value.encode() else f"put {value!r} exited 0 and stored {stored!r}"


run(scenario)
