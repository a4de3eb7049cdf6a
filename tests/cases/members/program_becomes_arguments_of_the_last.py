"""A second program whose first option is not `--members` is silently passed to the first as arguments.

Here it lacks `--members` altogether, which `launch` must say. In the control it has `--members 0`.
"""

import subprocess

from place import CONTROL, HOLDFAST, environment, verdict

options = [["--members", "0"]] if CONTROL else [["--nodes", "2"], ["--tasks-per-node=1"]]
said = [
    subprocess.run(
        [HOLDFAST, "launch", "--members", "2", "model", ":", *each, "filter"],
        env=environment(),
        capture_output=True,
        text=True,
    ).stderr
    for each in options
]
print(said)
verdict(any("program 1 of this launch" not in each for each in said) and "it was not seen")
